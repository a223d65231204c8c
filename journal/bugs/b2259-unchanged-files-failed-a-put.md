# B2259: unchanged files made `put --name` fail near its quota, or at a keeper's restart

Status: fixed.

**Found by** a model that tested recent fixes. Both came with the fixes of B2193 and B2195.
- With 5,000 unchanged files, one new file that fitted the quota was refused. Room was kept for a row of each file, though an unchanged one gets none. Those no longer count.
- If the lone keeper restarted during the run, `put` gave up long before its `--timeout`. The proof of a pack now waits for a keeper until then, or for half a minute with no timeout, which a second model found missing.

**Tests.** `TestUnchangedFilesNeedNoRoomInTheQuota` and `TestAPutOfUnchangedFilesOutlastsAKeepersRestart`.
