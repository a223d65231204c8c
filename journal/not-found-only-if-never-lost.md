# Only a catalog that was never lost says `not_found`

## The problem
`not_found` means that the swarm never acknowledged an ID (P16), and a script may act on it. Release 0f04413 let a catalog that had been rebuilt from the shelves say it again
once the admin had run `end-wait`. Every way in which a file could be missing from that catalog was then a wrong answer: its hosts were off ([B55](bugs/b55-the-admins-word.md)),
were revoked ([B795](bugs/b795-revoked-hosts-after-the-wait-is-ended.md)), had a blank log ([B798](bugs/b798-a-blank-log-hides-a-forgotten-file.md)),
were with other keepers ([B21](bugs/b21-second-catalog.md)), or were fewer than a k that had been raised ([B804](bugs/b804-a-raised-k-denied-a-file.md)).
Each earlier case had been mended by one more condition, and each condition had gaps of its own.

## The rule
The catalog records its *history* (`keeper/catalog/history.go`).

| history | how it begins | an unknown ID is |
|---|---|---|
| unfounded | the catalog is empty, and nothing shows an earlier one | `unavailable` |
| never lost | the first `end-wait` of the network | `not_found` |
| lost, for good | the catalog is found empty, damaged or old; or `--restored`; or `end-wait --yes` goes on without hosts; or files are struck out | `unavailable`, with the cause `catalog_lost` |

Keepers give that cause once they are `sure`, and clients do not retry it. Before then hosts are still showing their shelves, so a reader with a timeout keeps trying.
Where there are several keepers it takes two to give it, as for `not_found`. Otherwise one keeper that lies could end a reader's search.

## The choices
**Founding.** An empty catalog looks the same in a new network and in one that lost everything, so one fact must come from outside. `init` leaves a file, `unfounded`, in the admin's folder,
and the first `end-wait` removes it. A file that says "founded" was the first idea, but every folder of 0f04413 lacks that, and could have founded a second catalog.
The file cannot be in the keeper's folder, since the runbook restores keepers from the copy that `init` made.

**A restart.** No disk can prove that it is not a backup, so a restart of all keepers waits for the hosts. Release 0f04413 waited until fewer than k were unheard. At the target 4,000 hosts leave each day,
which is 14 in a restart of five minutes, so by arithmetic 97% of such restarts would have needed the admin. Under the new rule each would have been a loss. So hosts with a tenth of the seats may now be away too,
if no other host shows a later mark. A prototype allowed a tenth of the *hosts*. Seats are counted instead, because keys are free: a stranger could join, leave, and hold up every restart.
The same allowance holds after a keeper's removal. A stolen key could so hide a file whose hosts are all away, as it already could by recording those hosts as gone.

**`end-wait` asks.** It needs `--yes` only when it would turn a catalog into a lost one. It needs none to found one, or after a loss, so the two uses in the guides of 0f04413 still work.
After a plain restart it changes nothing, and waits for the keepers.

**The upgrade.** A catalog of 0f04413 has no history, so the first keeper works one out. It is lost if it ever went back, a group has had files struck out or was given up, or k hosts were given up by `end-wait`
and have not returned. The last may have followed a plain restart, but the same act would be a loss today. To call every old catalog lost was simpler, and would have taken exit 3 from every healthy network.
One that was never founded is founded by the next `end-wait`, as it would have been. A loss that left no trace under 0f04413 is not found.

**The gateway** still answers 503 with `Retry-After`, since callers were told that every 503 has the header. It says an hour, and the body has the cause.

## What was rejected
- A checkpoint that is stored in the swarm cannot show that it is the newest, so it would deny the last files stored.
- Receipts do nothing for an operator who keeps only a content ID.
- Never to say `not_found` is the only complete cure, but every healthy network would lose exit 3 and HTTP 404.

## What the rule turned into a bug
A keeper noted that it had run as soon as it started, and took an empty catalog at any later start for a lost one. So a member of a new network that was restarted before the others were up had "lost" its catalog.
That used to cost a longer wait, and would now have cost `not_found` for good. The note is now written once the catalog has a generation.

## Cost
After a loss, a mistyped ID gives exit 4 or HTTP 503 for ever. P17 therefore holds only for a catalog that was never lost.
The last round of inventories in `end-wait`, the cover for unread trash and given-up groups are gone. Tallies stay, since they name missing hosts and guard `purge`.
Witnesses stay, since a keeper that is cut off and replaced has never lost its catalog either.

## Tests
`keeper/tests/recovery/not_found_test.go`, `history_test.go` in `internal/keeper/catalog`, and `e2e/notfound_test.go`. The black-box check has lost its excuse `admins-word`.

The drill's `remembered` used to excuse a denial whenever the catalog and the file's slots had both been destroyed. We first removed that excuse whole, which was wrong: seed 720 puts every keeper and every host back on an old disk at once,
and nothing can tell that from a restart. So that one case, the limit of B55, is still excused.

The upgrade was also run on real processes, from three networks that 0f04413 had made. A healthy one kept exit 3, one that had lost its catalog went from exit 3 to exit 4, and one that had never been founded was founded by `end-wait`.
