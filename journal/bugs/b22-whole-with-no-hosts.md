# B22: `stat` said `whole`, and HEAD 200, of a file whose hosts were all dead

Status: fixed.

## How it showed
With every host killed, `stat` said `whole` three deadlines later, with all slots `suspect` or some even `held`, while `get` exited 4.
`status` listed some of the dead hosts as `good`, and the gateway answered HEAD with 200. A keeper without a quorum said `whole` with all
slots `held` for as long as it had none. And `stat` said `whole` of a content ID whose only stored copy is false.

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

Only reading all of a copy ties its root to the content ID ([why](../health-belongs-to-a-root.md)). So `stat` reads a file that seems whole or under repair, unless it knows
the root to be true. `put`, and a `stat` that has read a file, write its root down beside the config. The dashboard reads no files, and speaks of the slots alone.
A shelf that a recovery has seated is not `held` until it has passed a proof. And while the admin's word is wanted `stat` reads the file, as its true root may be unheard.

## Cost
`stat` needs a quorum, where `get` does not. It says `repairing` while a host restarts, though nothing is being rebuilt. Each HEAD is a read from k hosts.
From a new or lost catalog until `end-wait`, each `stat` reads its file in full.
So does the first `stat` of a file that was stored with another config, or each one if the config's folder is read-only: 2.4 s for 256 MiB, where it took 0.035 s.
It exits 4 if that read fails. The file of roots grows by 33 bytes with each `put`.

## Tests
`internal/keeper/tests/reads/stat_whole_test.go`, `TestASlotWhoseProofIsOverdueIsNotHeld` in `keeper/lookup`, and `TestHEADAsksTheSwarmThoughTheFileIsCached` in `app/gateway`.
`TestAFalseCopyIsNotWholeWhileTheAdminsWordIsWanted` is in `internal/keeper/tests/reads`.
So is `TestPlainStatDoesNotCallAnOnlyRootWholeThatIsFalse`. The file of roots is tested in `client/verify/roots_test.go`.

## Attacked
A second model got `whole` twice after a lost catalog: for rotten shelves that had taken vacant seats and were yet to be challenged, and for a false copy
of a file whose hosts were among the last tenth of the seats. Both are mended.
A third model had rotten shelves come back to hosts that a recovery had already heard. `stat` called none of them held.
A fourth got `repairing`, on fake time, for an ID whose only copy was false and had one host away. `stat` now reads such a file too, at the same cost as a whole one
(`TestPlainStatDoesNotSayThatAFalseCopyIsBeingRepaired`).
A fifth killed every host of a real swarm, whose grace was 100 seconds. `stat` said `repairing` at once, as some hosts had been killed earlier, and `unavailable` after a minute. HEAD gave 503 for files in the gateway's cache.
For the empty file HEAD gave 200 and `get` succeeded, as its bytes need no host; `stat` and `verify` called it unavailable.
