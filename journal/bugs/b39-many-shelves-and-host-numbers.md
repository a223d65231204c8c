# B39: an old network keeps gaining shelves to prove, even from few bytes

Status: partly fixed. Effect: requests.

## How it showed
Found by models that read the code at f0f747d.
A host with 26,000 shelves had each challenged only every 34 minutes, however quickly it answered. A file every ten minutes gets a swarm of 48 hosts there within a year.
And once a host had a number above 131,071, a keeper that restarted never heard the other keepers again, so repairs stopped.

## Cause
A host was sent at most 64 challenges a beat. The first gossip to a keeper had a list with an element for each host number, and no list that long decodes.

## Fix
The bound on open challenges grows with the host's shelves (`judge/schedule.go`). If the keeper cannot keep up with those, they wait in its queue, and it refuses stores.
The times in the first gossip are sent as bytes.

A shared group was sealed after one idle grace, so each file of a trickle made a group, and groups are never merged. A keeper now seals its last shared group for being idle only four times a day
(`intake/tickets.go`), and otherwise leaves it open. At one file in ten minutes that is four groups a day for each keeper, besides those that a repair seals, where all keepers made 144.

## What is left
A keeper's first four idle groups of a day are still sealed, however small. That is on purpose: sealing puts the packing list on the shelves, which protects the files from a lost catalog.
One attempt never sealed the last shared group for being idle, by dropping `idleSeals` from `mayCloseIdle`. The expected failure then stopped showing, and the keeper's tests of seals, trickles and lost catalogs passed. The others were not run.
It was not kept. A keeper would still make a group a day, and a quiet network's newest files would be in no packing list for a day, not five minutes. Only merging groups would end the growth.

## Cost
The gossip message has changed, so old and new keepers do not understand each other's first one.
The files of a trickle can be in an open group for six hours, where it was five minutes. Their packing list is not on the shelves meanwhile, so a catalog that is lost then must list them from k shelves' proofs.

## Tests
`TestEveryShelfIsChallengedOnceAPeriodHoweverManyAHostHas` in `judge`, and `TestTheFirstGossipDecodesHoweverHighTheHostNumbers` in `members`.
`TestATrickleOfSmallFilesSharesAGroup` in `internal/keeper/tests/store`. It passes over the first four files, so its earlier form is kept as an expected failure, `TestTheFirstFilesOfATrickleShareAGroup`.

## Attacked
A second model undid the bound on challenges and saw its test fail, and ran nothing else against it.

A model that tested the stores, and wrote none of the code, lost the catalog and five hosts of a file in a group that had stayed open, on real processes at 3 of 9. Every file was read and repaired.
But such a group kept the slots of a vanished client: see [B260](b260-abandoned-slots-in-an-open-group.md). The trickle's test fails without the limit on idle seals.

## Known issue
Small files that are stored minutes apart still make about four groups a day for each keeper, and groups are never merged. So the number of shelves grows with a swarm's age, and not only with its bytes.
Nothing is lost. Store small files in batches.
