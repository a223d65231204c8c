# B18: small damage to a slot goes unrepaired, while `stat` says `whole`

Status: partly fixed.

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

## What can still go unseen
With m cells, a contiguous share p of a slot, under 1/m, is found with a chance of p × m in each period. An honest host does a little better, as it reads
all of a leaf of 16 KiB to prove a cell.

| share of a slot, with two cells | found |
|---|---|
| a half | within 20 minutes |
| a tenth | after 100 minutes on average |
| a hundredth | after 17 hours on average |
| one sector in 4 MiB, at an honest host | after 2 days on average |

Scattered damage to a share p is found with a chance of at least p in each period, and never for certain. The weekly scrub bounds all of this at an honest host.
A host that deletes on purpose skips the scrub, and only the chances hold.

## What was tried
Finding one sector within a period means reading every byte in each period. A host at the target holds 150 GB, which is 125 MB a second: all that a hard disk gives.
To catch a liar too, the keepers would have to receive those bytes. More cells do not get far either. A host proves 30 slots a second, and a large one now takes about
three seeks, so 90 a second at worst. A third cell would take all of a hard disk's time, to find a third of a slot in place of a half.

## Cost
The proof's format changed, and its vectors with it. `ScrubShelf` is a new call. Measured with `go test ./internal/format/slot -bench .`, on a busy machine:

| file | proof, in bytes | to check, in µs | to make, in µs |
|---|---|---|---|
| 64 KiB | 1,920 → 3,040 | 4.6 → 7.1 | 17 → 24 |
| 32 MiB | 3,296 → 4,704 | 8.4 → 12.2 | 39 → 61 |

So `holdfast plan` allows a keeper 27,000 proofs a second in place of 40,000, and the target takes 46 keepers in place of 31. The seeks are arithmetic, and were not measured.
Each damaged shelf costs n − 1 shelves' reading, at 16 MiB a second for each host.

## Tests
`slot`: `TestEveryChallengeFindsTheLossOfHalfASlot`, `TestEveryChallengeDrawsACellOfAnyRunThatIsLongEnough`. `keeper`: `TestDamageToOneSlotHasTheOtherHostsCheckTheirs`.
`host`: `TestAKeeperCanHaveAShelfScrubbedAtOnce`, and `TestOneRottenByteIsFoundWithinADeadline`, which is expected to fail.

## Attacked
A second reader rotted one byte on an open shelf, and `verify` found it; it was repaired within seconds, also when its host was killed just after. The tests fail with one cell, or without the scrub of the other hosts. The first case still shows, as the known issue says.

## Known issue
Damage to less than a contiguous half of a slot can go unseen for longer than 30 minutes, while `stat` says `whole`. An honest host finds it within a week, and a host that
hides it is found only by chance. A file is lost if the same stripe is damaged in more than n−k of its slots before any of them is found. `holdfast verify` has honest hosts
check every byte of a file now, and what they find is repaired.
