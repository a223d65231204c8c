# B420: `put --remove` followed a link that was made after its walk

Status: fixed.

## How it showed
While `put --remove` stored the first files of a folder, a later folder in it was swapped for a link to another place. In both runs `put` stored the file of the same name there, deleted it, and exited 0.
A file that was swapped for a link had its target stored, and not deleted. So whoever can write to the folder could have any file of `put`'s user published. "A link in a folder is not followed" was untrue. Found by a model that tested the clients, and wrote none of the code.

## Cause
The walk passed over links, but each file was later opened and removed by its whole path.

## Fix
A file that a walk found is opened and removed through an `os.Root` of the folder that was named. The client gets the open file (`PutOpened`). The same cases now exit 1, and touch nothing outside.

## Cost
One more method in the Go package, and one more call to open each folder on a file's way. A link that was made after the walk and stayed inside the folder was still followed, until B460.

## Tests
`TestALinkMadeAfterTheWalkDoesNotLeadOutOfTheFolder` and `TestALinkMadeAfterTheStoreDoesNotLeadTheRemovalOutOfTheFolder`, in `internal/app/bulk`.

## Attacked
By a model that tested the fixes, and wrote none of them, on real processes.
- A link that stayed inside the folder had the config stored and deleted, and a pipe in a file's place hung `put`: B460.
- `put --remove` and `get --list` gave back the same tree for nine spellings of one folder (`.`, a link to it, `link/../t`, doubled and trailing slashes, an absolute path).
  It had 300 levels, hard links, an empty file, and names with a newline, a backslash, bytes that are not UTF-8, and 255 bytes. That was with B460's fix. Before it, only `put`'s exit and the removals were checked.
- Named files, links, pipes, `/dev/null`, `/proc/version` and standard input did as documented. So did 600 files under `ulimit -n 256`. The end-to-end scripts, the README's and the operators' guide pass.
- The folder that is *named* was swapped for a link during the run. That link was followed, and a file behind it was stored and deleted. That is B550.
