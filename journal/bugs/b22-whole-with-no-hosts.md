# B22: `stat` said `whole`, and HEAD 200, of a file whose hosts were all dead

Status: partly fixed.

## How it showed
With every host killed, `stat` said `whole` three deadlines later, with all slots `suspect` or some even `held`, while `get` exited 4.
`status` listed some of the dead hosts as `good`, and the gateway answered HEAD with 200. A keeper without a quorum said `whole` with all
slots `held` for as long as it had none. And `stat` says `whole` of a content ID whose only stored copy is false.

## Cause
- A file's state counted only slots that had been declared lost, and a silence that no prober confirms loses none.
- A keeper that misses most hosts stops the clock by which it judges them, so a host that died later stayed `good`.
- A keeper without a session pings nobody, and answered from what it last knew.
- The gateway answered HEAD from a size in its cache, which never expires.

## Fix
A slot is `held` only if its host has answered within a grace and its last proof is not overdue. Both are measured in real time, which no keeper
stops. A file is `whole` with n slots held, `repairing` with k or more, `lost` with over n−k lost, and otherwise `unavailable`, which is a new state.
`status` and the dashboard show a host that has not answered for a grace as `silent`. This is for reports only, and moves no seat.
A keeper without a live session refuses `stat`, so the client asks another or exits 4. HEAD goes past the cache, and reads the file's end from the hosts.

The false root is not mended. Only reading all of a copy ties its root to the content ID ([why](../health-belongs-to-a-root.md)), and `stat --read` does that.
For a file of 256 MiB it took 2.4 s where `stat` takes 0.035 s. As the default, it would make a `stat` of a list a download of the archive, on the links that
repair needs. A fix that is left to try: `put` writes each root down beside the config, and `stat` reads only a file whose root is not there.
The dashboard, which reads no files, would still speak of the slots alone.
A shelf that a recovery has seated is not `held` until it has passed a proof. And while the admin's word is wanted `stat` reads the file, as its true root may be unheard.

## Cost
`stat` needs a quorum, where `get` does not. It says `repairing` while a host restarts, though nothing is being rebuilt. Each HEAD is a read from k hosts.
From a new or lost catalog until `end-wait`, each `stat` reads its file in full.

## Tests
`internal/keeper/whole_test.go`, `TestASlotWhoseProofIsOverdueIsNotHeld` in `keeper/lookup`, and `TestHEADAsksTheSwarmThoughTheFileIsCached` in `app/gateway`.
`TestAFalseCopyIsNotWholeWhileTheAdminsWordIsWanted` is in `internal/keeper`.
`TestPlainStatDoesNotCallAnOnlyRootWholeThatIsFalse` in `internal/keeper` is expected to fail.

## Attacked
A second reader got `whole` twice after a lost catalog: for rotten shelves that had taken vacant seats and were yet to be challenged, and for a false copy
of a file whose hosts were among the last tenth of the seats. Both are mended.
A third reader had rotten shelves come back to hosts that a recovery had already heard. `stat` called none of them held.

## Known issue
An operator can store other bytes under a content ID that nobody has truly stored, and `stat` then calls that ID `whole`, with `genuine` as `null`.
It cannot happen to a file whose `put` was acknowledged, unless a lost catalog was given `end-wait` while that file's hosts were away, and `get` and `verify` are not fooled. For any other ID use `stat --read`, which reads the file and says `lost`.
