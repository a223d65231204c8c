# B172: `stat` can count the slots of a host that serves the keepers and no readers, if other hosts vouch for it

Status: partly fixed. Effect: misleading.

## How it showed
On fake time, a host refused every read but those from its keeper's address, and had its seat a deadline later. This is what is left of [B36](b36-stallers.md)'s hosts that starve their readers.
On real processes it took only a firewall: five holders of six were walled in one after another, `stat` said `whole`, and `get` failed.

## Cause
Only the keeper's own read could cost a host a shelf. That read hides the keeper's key, and not its address.

## What was tried
After a failed routine probe, the keeper asked six more hosts to read, drawn by seats, and took the shelf away if all six failed. The expected failure then passed.
But with 13 hosts at 2 of 12, of which n−k only *said* that their reads failed, an honest host lost its seat within one deadline, in three runs of three. Without the change it kept the seat for five deadlines, in three of three.
Liars could so evict honest hosts until they held the group, which loses files. The old bug loses none while at most n−k hosts are hostile. So it was not kept.

## Fix
Once a host has failed a routine probe, each read of a check that it serves to the keeper is also made by the group's other hosts (`audit/probers.go`). It counts as withheld if over n−k of them fail, and can read from another host ([B1690](b1690-hosts-cut-from-each-other-are-dismissed.md)).
One of those is then honest, or liars could destroy the group anyway. The rest is as for any host that fails its readers: it has the grace, loses the shelf, and is dismissed at the third.
Probers are not asked if the keeper's own read took over 50 s. Without that, slow hosts lost shelves in simulator seeds 48, 140 and 277.

## Cost
A false report costs an honest host one more short read, and n if a second liar is drawn. A host that only keepers can reach for over a grace is dismissed for a day, though its firewall may be an honest mistake. `unban` ends that.

## What is left
If k−1 of the group's other hosts are away or say that they were served, no more than n−k fail. The keeper sees the same when n−k liars accuse an honest host. Readers could get round such a host through a keeper, which was not tried.

We also had the shelves of a host that failed three routine probes in a row count as at risk, so that they would be copied. Liars could not evict an honest host by that, but the hostile one kept its seat too.
It was not kept, since a copy with no seat is not audited ([B1670](b1670-a-mostly-down-host-loses-its-seats.md)).

Standbys [do not make it safe](../standbys.md#what-standbys-do-not-end) to move a seat on hearsay, since a standby is handed over and may be gone in a day.

## What `stat` says
It said `whole` even while `status` warned of the host. From that warning on, the host's slots are now `suspect` (`Host.IsDisputed`). No seat moves on that hearsay, so liars can cause only a false `repairing`.
It takes six failed reads in a row, which is up to two deadlines, and an accomplice that is drawn to read starts the count again.

`stat` also asks each holder when it last read its slot, and could withhold `whole` if one does not answer. That was not built: it waits only two seconds, and a host can answer it and serve no read.

## An attempt: `stat` reads for itself
We had the client read one stripe from each holder of a `whole` file, and call a slot `suspect` if that failed ([the patch](../unmerged/b172-attempt.patch)). Under 2-of-4, three holders then withheld a file of 4 MiB from all but keepers.
If they refused every read, `stat` no longer said `whole`. If they served reads of one stripe and no longer ones, it said `whole` and `get` failed, in three runs of three.
It also costs each `stat` n blocks, and would say `repairing` for good to a reader that cannot reach one honest holder. It was not kept. It would catch a plain firewall, which the keepers miss only if other hosts cover for it.

## Why no check can end it
Nobody else has yet tried to break this argument, so the bug stays open.

*The seat.* In world A the host serves only keepers, k−1 of the group's other hosts lie for it, and the other n−k truly report that it failed them. In world B it is honest, those n−k lie, and the k−1 tell the truth.
The keeper reads the same bytes and hears the same reports in both. Hosts from outside the group change nothing, as keys are free and the host may serve whom it likes. P8 and P33 forbid taking the seat in B, so it stays in A.

*The word `whole`.* Take any check, up to a read of the whole file by the very reader that asks. In world A the host serves it, and refuses the next read. In world B it serves both. All that anyone has seen is the same when `stat` answers.
So `whole` can say that the slots exist, and never that a hostile host will serve them. P3 bounds the harm: it takes over n−k such hosts to fail a read.

## Tests
`TestASlotIsNotHeldWhileStatusWarnsThatNobodyCanReadFromItsHost` in `internal/keeper/lookup`.
In `internal/keeper/tests/proofs`, `TestAHostThatServesOnlyItsKeepersAddressLosesItsSeat`, whose case with an accomplice is an expected failure, and `TestLiarsWithAllOfAGroupsSpareSeatsCannotEvictAnHonestHost`.
On real processes the file behind the firewalls now stays readable.

## Known issue
A hostile host that proves its slots, and serves reads only to the keepers' addresses, keeps a seat if k−1 other hosts of that group cover for it. `status` warns once it has failed six other hosts in a row,
`stat` then calls its slots `suspect`, and the admin can revoke it. So does one that serves the keepers slowly. One that serves hosts too, and no other reader, is not found. A file stays readable while at most n−k of its hosts do so.
