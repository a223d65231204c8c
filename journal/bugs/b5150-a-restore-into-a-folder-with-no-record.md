# B5150: `get --name` can mix two states, with exit 0, if an old version's files were copied into its folder without their attributes

Status: partly fixed. Effect: wrong answer.

## How it showed
A model that tested the fix of [B5026](b5026-a-restore-mixed-two-states.md) restored version 2, moved its `db` to another parent, and restored version 1 into that. `db` then had the logs of both, and the exit was 0 (P15).
The same happened in a folder that was filled by an earlier release, or by a copy that drops extended attributes.

## Cause
A restore knew another version's files only by the record that the earlier restore left with its target folder. With no record, every file counted as the user's own.

## Fix
Each restored file gets a mark, in an extended attribute: a hash of the name and of each end of its key. It moves with the file, and outlasts changes to it. A marked file that this version lacks is left over,
whichever version or folder of the name it came from, and that takes no keeper and no read.

A model that tested that had another folder of the name, restored beside this one at its own path, called left over. That now passes (`TestAnotherFolderOfTheNameMayLieWithinARestore`).

A file with no mark, which neither this version nor a recorded one has, is looked for in the name's other versions. It is left over if one has its path. At first the bytes had to match too, which missed a log that had grown. With no keeper, the search begins at the highest version that the hosts show, and is [bounded](b5381-a-restore-waited-for-a-keeper.md).

| the folder | versions that are read | if one cannot be |
|---|---|---|
| Has no record, and has some of this version's paths | All, up to 10,000 | The restore is refused |
| The same, with no keeper | As many as 10 s allow | It goes on |
| Any other | The latest eight, and the eight up to this one, for 10 s at most | It goes on |

To refuse every file that the version lacks would refuse a folder with the user's own files. To read all versions each time would make every restore beside such a file as slow as the name is old.

## What it costs
A file of the user's is refused if a version that is searched has its path. A first restore into a folder goes through all that is in it, for marks.
A restore looks up each file that is already in the folders that it writes to. If some are unknown, it reads up to 16 versions more, and once all of them. A name with more than 10,000, or with a lost one, needs the user's own files moved away for that once.
That search lists each version once for each unknown file. A model that tested the fix measured 17 and 30 s on busy cores, against 1 s, with 20,000 of the name's files, 3,000 of the user's among them, and 151 versions. At 10,000 versions that would be 20 minutes or more. A comparison of two listings that skips their shared nodes would end it, and the client has none.

## Tests
`TestARestoreRefusesAnotherVersionThatHasNoRecord` in `internal/keeper/tests/names`. Its last case is the expected failure.

## Why the rest may be a limit
What is left is a file with no mark and no record, whose version the search does not reach. On the disk it is exactly a file that the user wrote. So a restore has three choices.
- To refuse every file that the version lacks. Then no restore could go into a folder with a file of the user's, not even the one that was stored.
- To read every version at every such restore, and refuse if it cannot. A bucket has a version for each write, so that takes hours, and one lost version or a missing keeper would refuse `NAME@N`, against P89. A file that came by `--strip` from another folder would still pass.
- To search within a bound, as it does.

## Known issue
A file that was copied without its extended attributes, or restored by an earlier release or onto a disk that has none, passes for the user's own in three cases: it came from another folder of the name, by `--strip`; no keeper answers, and its version is not reached in 10 s; or its version is not among those 16, and it was put into a folder that has a record, or that has none of this version's paths. Restore a database into an empty folder.
