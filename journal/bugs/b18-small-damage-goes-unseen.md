# B18: small damage to a slot can go unseen for longer than the deadline, while `stat` says `whole`

Status: limit.

## How it showed
The same 4 KiB was overwritten in one more slot of a file every deadline and a half. No slot was repaired, `status` stayed green, and after n−k+1
the file was lost. Even a slot that had lost half of its bytes could pass its challenges for a whole deadline.

## Cause
A challenge drew one cell of a slot under 16 MiB, and the cells of a larger one independently. Finding damage in one slot made nobody look at the others.

## Fix
- A challenge asks for at least two cells, evenly spaced from one random start. So a contiguous half of a slot is always found in one period. A slot has
  one more cell for each 16 MiB past 16, up to 16 cells, and then a contiguous sixteenth is.
- When a shelf is lost by damage or a lie, its keeper has the group's other hosts read their shelves in full (`audit/scrub.go`). Open shelves are scrubbed too.
- A duplicate and `verify` check every byte, and a host never proves a slot that has failed a check ([B7](b07-damaged-duplicate-acknowledged.md)).
- A host scrubs at 150 GB a day or more, up to a pass every 15 minutes (`host/scrub.go`). It used to take a week, however little it held. Its place in the pass is saved, and so outlives a restart.
  So do the scrubs that keepers have ordered. A host reads a grace's share as soon as it starts.
- A host checks each block that it serves to a reader or a rebuilder, and reports what fails. So each rebuild also checks 16 of the group's other 23 shelves in full.
- `verify` asks each host for a fingerprint of its whole slot, which no host can make without every byte. If they disagree it reads each slot against the root, and it reads any that came with none (`client/verify/hidden.go`).
  It complains of the bad stripe, so the keeper has the shelf rebuilt. A host so reads each slot twice, and one that lies can make `verify` download about eight times the file.
- Once a week each group's keeper compares the fingerprints of its shelves (`audit/compare.go`). It reads against the roots any shelf whose fingerprint is odd or missing, and the host's keeper judges the bad stripe as a complaint.
  A group's turn follows from its ID. One that no keeper is there for, within a deadline, waits for the next week, and so does a shelf that is away or has holes.
- `stat` says when each slot was last read in full. The client asks the slot's host for the age of the last scrub that found it whole, so no two clocks are compared, and labels that as the host's word.
  It is unknown for a slot that came after that scrub or failed it, for a host that does not answer, and after a restart: a saved date would rest on the wall clock. It costs `stat` one round trip, and a host 8 bytes for each slot.

## What can still go unseen
With m cells, a contiguous share p of a slot, under 1/m, is found with a chance of p × m in each period. An honest host does a little better, as it reads
all of a leaf of 16 KiB to prove a cell.

| share of a slot, with two cells | found |
|---|---|
| a half | within 20 minutes |
| a tenth | after 100 minutes on average |
| a hundredth | after 17 hours on average |
| one sector in 4 MiB, at an honest host | after 2 days on average |

Scattered damage to a share p is found with a chance of at least p in each period, and never for certain. The scrub bounds all of this at an honest host,
as far as its reads reach the disk and not the system's cache. A host that deletes on purpose skips the scrub, and is left to the weekly comparison.

| an honest host holds | any damage is found within |
|---|---|
| up to 1.5 GB | 20 minutes |
| 150 GB, as at the target | a day |
| 1 TB or more | a week |

## What was tried
Finding one sector within a period means reading every byte in each period. A host at the target holds 150 GB under `msr` and 193 GB under `lanes`, which is 125 to 160 MB a second: all that a hard disk gives.
To catch a liar too, somebody would have to receive those bytes, which is ten times the host's link: a hash of them can be checked only by one who has them, and a proof that needs no copy
still has the host read them all. More cells do not get far either. A host proves 30 slots a second, and a large one now takes about
three seeks, so 90 a second at worst. A third cell would take all of a hard disk's time, to find a third of a slot in place of a half.

## What is left
To find one bad sector within the deadline, a host at the target must read 125 MB a second for ever, and the scrub already runs at a desktop disk's rated load. To draw cells in a permutation, and not at random,
would still take 28 days to cover a slot of 4 MiB. A file is lost only if the same stripe is bad on more than n−k hosts, which the promises exclude.

The risk is also small. At the target, churn rebuilds a seat of each group every ten hours, and that reads 16 of its shelves in full, those of liars too. If one block in 10,000 is bad, independently,
and 5% of the hosts are gone, the chance of any loss in 2 PB is about one in a billion. These figures are arithmetic, and were not measured.

## Why no check can end it
A model that did not write this argument tried to break it, by reading. It holds.

In world A one sector of a slot rots just after a deadline begins, and the disk reports nothing. In world B it does not. Until somebody reads that sector from the platter, every node has seen the same bytes in both, so `stat` says the same, and in B it must say `whole`.
No code, tag or sum helps: whatever is computed without that sector is the same in both worlds. Nor do the other slots, which are sound in both. So a rule that reads a share p of the sectors in a deadline misses some sector with a chance of at least 1−p, and certainty takes p = 1.
A host with S bytes must then read S in each deadline, which no disk can do once S is over its speed times the deadline: about 270 GB at 150 MB a second, with nothing left for proofs, reads or repair.
A smaller host could do it, but one of 150 GB would read 2,600 TB a year, where a desktop's disk is rated for 55. It would wear out the disks that it is there to watch, and a host that lies would still skip it.
`stat` could read its own file in full before it answers. That is `verify`, and it mends no slot that nobody asks about.

## Cost
The proof's format changed, and its vectors with it. `ScrubShelf` is a new call. Measured with `go test ./internal/format/slot -bench .`, on a busy machine:

| file | proof, in bytes | to check, in µs | to make, in µs |
|---|---|---|---|
| 64 KiB | 1,920 → 3,040 | 4.6 → 7.1 | 17 → 24 |
| 32 MiB | 3,296 → 4,704 | 8.4 → 12.2 | 39 → 61 |

So `holdfast plan` allows a keeper 27,000 proofs a second in place of 40,000, and the target takes 46 keepers in place of 31. The seeks are arithmetic, and were not measured.
A host with 1.5 GB or more reads at least 55 TB a year, which is what a desktop's hard disk is rated for, and seven times what one at the target did.
The weekly comparison has each host read all that it holds once more. A liar can make a keeper download its shelves, one at a time.
Each damaged shelf costs n − 1 shelves' reading, at 16 MiB a second for each host.
A host's saved state has a new field, and is written after each round of the scrub, and once a beat during one. A host that keeps restarting scrubs more often than it need.

## Tests
`slot`: `TestEveryChallengeFindsTheLossOfHalfASlot`, `TestEveryChallengeDrawsACellOfAnyRunThatIsLongEnough`. `keeper`: `TestVerifyFindsOneByteOfDamageThatAHostHides`, `TestTheWeeklyComparisonFindsOneByteOfDamageThatAHostHides`, `TestDamageToOneSlotHasTheOtherHostsCheckTheirs`.
`host`: `TestAKeeperCanHaveAShelfScrubbedAtOnce`, `TestOneRottenByteIsFoundWithinADeadline`, `TestAHostAtTheTargetScrubsDailyAndAnyHostWeekly`, and
`TestAHostKnowsOnlyOfScrubsThatFoundASlotWhole`. `keeper`: `TestStatSaysWhenEachHostLastReadItsSlotInFull`. In `host` too,
`TestOneRottenByteOnALargeHostIsFoundWithinADeadline`, which is expected to fail.

## Attacked
A second model rotted one byte on an open shelf, and `verify` found it; it was repaired within seconds, also when its host was killed just after. The tests fail with one cell, or without the scrub of the other hosts. That was before the scrub was made quicker.
A third model, which wrote none of the scrub, found on fake time that a host which never ran for a grace scrubbed nothing, and that a restart lost the scrubs that keepers had ordered. Both are mended
(`TestAHostThatNeverRunsForAGraceStillScrubsEveryShelf`, `TestAnOrderedScrubOutlastsARestart`).
A model overwrote 512 bytes at the same place in three slots of a 4 MiB file, one after another, on real processes. Each damaged slot was gone within four seconds, at a deadline of 30 s, and the file was read afterwards.

## What a user sees
Damage to less than a contiguous half of a slot can go unseen for longer than 30 minutes, while `stat` says `whole`. It also gives each slot's last full read, by its host's word. An honest host finds it within 20 minutes if it holds up to 1.5 GB,
a day at 150 GB, and a week at most, and keepers look once a week for damage that a host hides. A file is lost if the same stripe is damaged in more than n−k of its slots before any of them is found. `holdfast verify` checks
every byte of a file now, hidden damage included, and what it finds is repaired.
