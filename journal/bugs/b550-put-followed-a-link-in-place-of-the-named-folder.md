# B550: `put --remove` followed a link that took the place of the named folder, even to the config

Status: fixed.

## How it showed
A model that tested [B420](b420-put-followed-a-link-made-after-its-walk.md)'s fix swapped the folder that was named for a link, during the run. A file behind the link was stored and deleted.
A developer of the client then showed, with real processes, that this could be the config, which breaks P23. In tests, so could a file that took a walked file's name, and a link in place of a named file had the config stored.
No bytes were deleted that had not been stored, since a removal reads the file again.

## Cause
What was named was looked up by its path again for each file, and the config and the list were passed over only during the walk.

## Fix
A store remembers what each argument led to when it began. A folder or file that is another one when it is opened, or removed, fails with "was replaced during this run".
So does a file that turns out to be the config or the list once it is open, and a named pipe that has become a file.

## Cost
One more call for each file. A file that is named by itself, and replaced by a rename before its turn, now fails, where the new one was stored. On a file system that
renumbers files which the kernel has not used for a while, such as FAT, a long run may fail so with nothing replaced. Running it again goes on.

## Tests
`TestALinkInPlaceOfTheNamedFolderLeadsNoRemovalElsewhere`, `TestTheConfigIsLeftAloneUnderANameThatItTakesAfterTheWalk` and
`TestALinkMadeAfterTheStoreOfANamedFileDoesNotLeadItsRemovalElsewhere`, in `internal/app/bulk`.

## Attacked
In its author's rerun with real processes, the same swap now leaves the config unstored and in its place.
A model that wrote none of it ran 18 commands with odd names: links to files and folders, `.` and `..`, `/dev/stdin`, `/dev/fd` and `/proc/self/fd`, pipes, and a file named twice with `--remove`.
Each ended as it does with 3a3fd73, so none was refused by mistake. That model tried no new swap, and no file system that renumbers files.
