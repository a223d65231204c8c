# B1711: a member with no descriptors died

Status: fixed.

## How it showed
A model that listed the known bugs found this in [an older note](../a-keeper-gives-up-its-work.md), with a panic when etcd fails as it starts. Neither had an entry.

## Cause
etcd ends the process when it cannot open its folder to purge old files.

## Fix
None was needed: `quorum/failure.go` has since caught etcd's fatal errors, and the keeper starts itself again. Lone keepers had their limit lowered while they ran, one run each.
With a soft limit of 0, 8 or 20, each started again by itself, and was ready once the limit was raised. With a hard limit of 18, 22 or 26, each still ran 80 s later. With a hard limit of 8 or 14, the new start could not open its ports, and exited 1 with that reason.
None panicked.

## Tests
`TestAMemberOutlivesItsEtcdAndTheOthersGoOn` and `TestAnEtcdThatFailsAsItStartsLosesItsDiskOnlyIfThatIsDamaged` in `quorum`.
