# B2260: `put --name` downloads unchanged small files that were stored from another machine, or with a config whose folder is read-only

Status: fixed.

**Found by** a model that tested recent fixes. With 1,500 unchanged files of 60 kB, `--rate 10mbit --timeout 25s` added nothing in three runs (P111). 0.1.0 finished in 8 s, by breaking the rate.

**Cause.** A listing has no root for a pack, so each pack was read in full to learn it, and those bytes count towards the rate. New files waited behind that.

**Fix.**
- The root comes from those that the client keeps beside its config, as for `stat`, and a pack is then only proved. `--remove` still reads it.
- Proofs wait for the rate. Without that, the first change took 40 MB in 2.6 s at `--rate 10mbit`.
- With `--timeout`, small files that seem unchanged by their size and date go last.

On real processes the case above then stored its new file in the first run. It still timed out, with 1,263 files done, as their proofs alone need about 30 s at that rate.
If the timeout falls during a look-up, the message wrongly says to check the connection.

**Cost.** Without `--remove`, a second `put` no longer shows that a pack's hosts serve readers.

**Since then** each row has its pack's root, for 35 bytes more, so no machine needs a saved one. Only a pack that an earlier release listed is still read, once for each config that can save its root.

**Tests.** In `internal/keeper/tests/names`: `TestAPutWithATimeoutStoresNewFilesBeforeItProvesUnchangedOnes`, `TestTheProofsOfUnchangedFilesCountTowardsTheRate` and `TestUnchangedSmallFilesAreNotDownloaded`.
