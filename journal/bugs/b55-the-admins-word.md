# B55: `not_found` rests on the admin's word, which can be wrong or late

Status: partly fixed.

## How it showed
Cases 1 to 3 were foreseen by readers of the code at f0f747d.
These four cases were left by [B20](b20-not-found-after-a-lost-catalog.md). The last is fixed, and the others have no fix.
1. The admin runs `end-wait` while all of a file's hosts are away from a catalog that has forgotten it. The file is `not_found`.
2. Keepers are restored from a backup without `--restored`, and no host in reach has heard of anything later. The newer files are `not_found`.
3. After a lost catalog an ID that was never stored is `unavailable` until the admin acts, though every host has been heard.
4. A copy of the keepers reaches the hosts, takes a store, and is stopped. The admin runs `end-wait` before the hosts' next inventories, which are up to a proof
   period away. The file was `not_found` until then.

## Cause
Take two histories. In one, a file was stored on some hosts, those are off, and every other disk went back to before they joined. In the other, that
file and those hosts never existed. Every running machine has the same bytes in both, so any rule gives the same answer in both. `not_found` is
wrong in the first (cases 1 and 2), and `unavailable` for ever breaks the promise of `not_found` in the second (case 3). A clean shutdown proves
nothing, since a copy of that disk is clean too. Only someone outside the disks can tell the histories apart.

Case 3 needs no old disks and no mistake. Let every host go off, new ones join and take a file and go off in turn, the catalog be lost, and the old hosts come back. The keeper then hears
every host and seat that anyone in reach has heard of. So a rule that ends case 3 denies that file.

In case 4 the word rested on inventories from before the store.

## Fix
`end-wait` first takes one more inventory of every host in reach (`recovery/endwait.go`). To ask only for their marks would not do: a copy can go on storing under a generation
that this catalog has already passed. A host that does not finish in time is counted among the unheard.

## What was tried
Counts of hosts, of groups and of seats, and a signed list of hosts: see [the earlier rule](../waiting-for-hosts-by-seats.md). Each denied some file.
To want the word after every restart would end case 2, but a lone keeper would then need the admin at each start.

## Cost
We give up the promise that a miss becomes `not_found` by itself, to keep the promise that `not_found` is true.
`end-wait` costs one keeper an inventory of the whole swarm. A host that stalls can add 15 s to it, and in a large swarm it can take a third of the deadline, and need a longer `--timeout`.

## Tests
For case 4, `TestTheWordThatIsGivenJustAfterABackupHasRunDeniesNoFile` in `keeper`. The three that name B55 at the end of `keeper/word_test.go` are expected to fail.
`TestALostCatalogThatHasHeardEveryHostOfItsTallyDeniesNoFile` there is the history that a fix of case 3 would get wrong.

## Attacked
A second reader found no flaw in the argument for cases 1 and 3, and found case 4. Case 2 is a choice and no impossibility: it could be traded for the admin's
word at every restart, as said above.
A tester of recovery, who wrote none of this, reran B20's three cases of a denied file on real processes, and they held. The test of case 4 failed with the last inventory taken out; that case was not run on real processes.
With 24,000 small files, a removed keeper and a lost catalog, none of 200 files drawn after the word was denied. But after the word a file could stay denied though its hosts came back, if a keeper's key
had been revoked meanwhile: [B250](b250-revoked-while-hosts-were-away.md). `purge` that is run at once after `end-wait` may still ask for the word, and passes when it is run again a few seconds later.

## Known issue
After the catalog has been lost or restored, an unknown ID is `unavailable` until the admin runs `holdfast end-wait`. If the admin does that while all of a
file's hosts are off, or restores keepers without `--restored` while every host that knows better is off, the file is `not_found` until one of those hosts
is back. Nothing is deleted. Start every host that you can, and read `holdfast status`, before you give the word; if a copy of the keepers has reached the hosts, stop it first.
