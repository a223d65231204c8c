# B2260: `put --name` downloads unchanged small files, so under `--rate` and `--timeout` it may never reach the new ones

Status: open. Effect: requests.

**Found by** a model that tested recent fixes. With 1,500 unchanged files of 60 kB, `--rate 10mbit --timeout 25s` added nothing in three runs (P111). 0.1.0 finished in 8 s.

**Cause.** Each pack is verified with a sample, which is about all of it, and those bytes count towards the rate.
From reading, a listing also has no root for a pack, so a verifier that has not saved it must read the pack to learn it.

**Attempt.** Leaving out the sample changed nothing in the test. Writing each pack's root into the listing as well has not been tried.

**What to do.** Give a longer `--timeout`.

**Test.** `TestUnchangedSmallFilesAreNotDownloaded` is expected to fail.
