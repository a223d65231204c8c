# B1454: a host passed `--space` on XFS, and stayed over a lowered one

Status: fixed.

## How it showed
Models that tested hosts and the admin's tools found it (P53). On XFS a host took 66 MB of 56. And with one member and a dead plain keeper, a host never freed the shelves that it had handed over.

## Cause
XFS allocates ahead of a write that lengthens a file. The trash waited for the word of two keepers, as a defence against a stolen key.

## Fix
Under a limit, the file is lengthened with `fallocate` before a slot is written. To truncate it upwards would do too, but could cut off another writer's bytes.

While a host is over a limit that its owner has lowered, the word of the network's only member is enough to empty the trash.

## Cost
One more system call for each upload. During that time a thief with the only member's key, who also silences the other keepers, can have the trash emptied.

## Tests
`TestUnderALimitAFileIsLengthenedBeforeASlotIsWritten` in `shelf`, and `TestALoweredLimitWaitsForTheOnlyMemberAndNoOtherKeeper` in `host`.
