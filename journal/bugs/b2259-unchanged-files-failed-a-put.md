# B2259: unchanged files made `put --name` fail near its quota, or at a keeper's restart

Status: fixed.

**Found by** a model that tested recent fixes. Both came with the fixes of B2193 and B2195.
- With 5,000 unchanged files, one new file that fitted the quota was refused. Room was kept for a row of each file, though an unchanged one gets none. Those no longer count.
- If the lone keeper restarted during the run, `put` gave up long before its `--timeout`. The proof of a pack now waits for a keeper until then, or for half a minute with no timeout, which a second model found missing.

That half minute is only for the proofs. With no timeout, a keeper that is away when the name itself is read still fails the run, for new files too.
A model that tested the fix stopped the lone keeper for 7 s, just after `put` had begun. It exited 4 in two runs of two, and 0 in both runs with `--timeout 60s`. No promise has `put` outlast its keepers without a timeout.

**Tests.** `TestUnchangedFilesNeedNoRoomInTheQuota` and `TestAPutOfUnchangedFilesOutlastsAKeepersRestart`.
