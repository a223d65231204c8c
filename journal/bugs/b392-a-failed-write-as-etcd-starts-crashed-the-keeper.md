# B392: a write that failed as etcd started crashed the keeper

Status: fixed.

## How it showed
Found by a model that tested B304's fix, on real processes. A lone member was restarted, and for three seconds `strace` made writes to etcd's database fail for lack of space, or for a quota.
The keeper ended with a panic, where it should outlive a disk that refuses etcd's writes (P50). So it did if the database could not be opened.

## Cause
While etcd started, its fatal errors were made into panics, for the caller to catch. But etcd opens and commits its database in goroutines of its own.

## Fix
A fatal error always stops the goroutine that met it, and is the member's failure. The member waits for etcd to open, or for that (`openEtcd` in `quorum/server.go`).

## Cost
A keeper whose etcd finds damage as it starts now starts itself again, where it went on in the same process.

## Tests
`TestAnEtcdThatFailsAsItStartsLosesItsDiskOnlyIfThatIsDamaged` in `keeper/catalog/quorum` crashes without the fix. With it, the first cases had no panic, and stores were taken again once the error had passed.

## Attacked
By another model, on real processes, with failed syncs and seeks on a lone member, and a full disk and a quota on the founder of three. No keeper panicked. Each started itself again, and stores were taken.
