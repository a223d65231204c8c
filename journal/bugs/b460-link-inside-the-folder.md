# B460: `put --remove` followed a link that stayed inside its folder, even to the config

Status: fixed.

## How it showed
The config lay in the folder that was being stored. After the walk, another folder in there was swapped for a link to the config's. `put --remove` stored the config with its key, deleted it, and exited 0. That breaks P23.
A file that was swapped for such a link had the config stored. One that was swapped for a pipe hung `put` past its `--timeout`. With no swap, all went well. Found by a model that tested B420's fix, and wrote none of the code.

## Cause
An `os.Root` refuses only links that lead out of it, and the config was passed over only during the walk.

## Fix
A file that a walk found is reached one name at a time. Each must be a folder, or at last a regular file, and be the same once it is open. The three cases now exit 1, and leave the config alone.

## Cost
Two more calls for each name on a file's way. A file that is replaced just between the look and the opening fails, and a pipe that comes just then still hangs `put`.

## Tests
`TestALinkMadeAfterTheWalkDoesNotLeadToTheConfig`, in `internal/app/bulk`.

## Attacked
Only by its author, with the cases in B420.
