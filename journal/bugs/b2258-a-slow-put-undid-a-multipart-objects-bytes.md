# B2258: a slow `put --name` undid a later one, if the key had come from a multipart upload

Status: fixed.

**Found by** a model that tested recent fixes. A key had bytes A. A paused `put` had read B, the file got A again, and a second `put` acknowledged that. The first then stored B, and exited 0 (P114).

**Cause.** B2000's guard asks whether the file has its old bytes again, and compared the whole file's sum with one that is joined from parts.

**Fix.** It compares part by part.

**Test.** `TestASlowPutDoesNotUndoAStoreOfBytesThatWereUploadedInParts`.
