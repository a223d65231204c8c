# B5032: a power cut undid `host leave --cancel`

Status: fixed.

**Found by** a model that tested hosts on loop devices, with ext4 and XFS.

**How it showed.** The command said "The host is staying". After a power cut the host was leaving again, and handed all its shelves over.

**Cause.** The command removed the file `leaving`, and the note of a `--count`, and synced neither folder.

**Fix.** Both go through `disk.RemoveFile`, which syncs the folder even if the file has gone already. So does `end-wait`'s removal of `unfounded`, which had the same gap.

**Cost.** One sync for each file.

**Test.** `TestAPowerCutBringsNoRemovedFileBack`, on the file system that forgets what was not synced. It tests the shared function. The command was tried on a loop device.
