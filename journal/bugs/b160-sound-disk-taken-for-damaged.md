# B160: a member took a disk that it could not open for a damaged one, and a lone member then lost its catalog

Status: fixed.

## How it showed
On a starved machine `TestALoneMemberStartsWhateverIsLeftOfItsDisk` failed once: etcd found its log locked, the member set its disk aside, and it founded an empty catalog.
By reading, a lack of descriptors did the same, and so would the lock that etcd keeps on its database when it fails as it starts. The shelves can rebuild a catalog, but not its bans or usage.

## Cause
Every error in opening the disk counted as damage, but for a full disk. The lock in the test was, we infer, held by a child process of another test, between its fork and its exec.

## Fix
A lack of descriptors, memory or permission, and a lock, are no damage (`quorum/database.go`). The member leaves its disk as it is, and the keeper starts itself again, as in [B43](b43-keeper-short-of-resources.md).
No child process is started while a new log is open.

## Cost
A member waits five seconds for a locked database, where it waited one.

## Tests
`TestAMemberThatCannotOpenItsDiskKeepsIt`, in `keeper/catalog/quorum`. No test forces the fork.

## Attacked
A second model, which wrote none of the fix, made the database's check fail with "permission denied", as it would if the files had been restored under another owner. The member went on
without its data. That is mended, and is a case of the test. It was not tried with real file modes.
A model then took the permission to read the database, and then the log, from a real lone member. It served its files meanwhile, and went on with its own catalog afterwards, but `status` did not say why it had stopped (B302).
Another model showed on real processes that an I/O error that passes (B390), or a quota that is met as etcd starts (B391), still counted as damage.
