# B5152: `put --mirror` misses writes through `mmap` by another user or container, and can store a state that never existed

Status: open. Effect: wrong answer.

## How it showed
A model that tested the fix of [B5025](b5025-a-mirror-removed-what-it-did-not-know-to-be-gone.md) had a writer keep two mapped files equal. The mirror exited 0, and its version had 53 in one and 141 in the other (P344).
That is now refused if the mirror can see the writer. From another PID namespace it still makes a version.

## Cause
A write to a mapped page that is dirty already changes none of its file's times. So a mirror reads mapped files again before its commit, but it learns which are mapped from `/proc`. That hides the processes of other containers, and the mappings of other users. Other systems than Linux are not asked at all.

To read every file again would end it, and double what each mirror reads. That has not been tried.

## Tests
Expected failure: `TestAMirrorSeesAWriteThroughAMappingOfAHiddenProcess` in `internal/keeper/tests/names`.

## Known issue
LMDB and MDBX can write in this way. Mirror a snapshot, or stop the database first.
