# B420: `put --remove` followed a link that was made after its walk

Status: fixed.

## How it showed
While `put --remove` stored the first files of a folder, a later folder in it was swapped for a link to another place. In both runs `put` stored the file of the same name there, deleted it, and exited 0.
A file that was swapped for a link had its target stored, and not deleted. So whoever can write to the folder could have any file of `put`'s user published. "A link in a folder is not followed" was untrue. Found by a tester of the clients, who wrote none of the code.

## Cause
The walk passed over links, but each file was later opened and removed by its whole path.

## Fix
A file that a walk found is opened and removed through an `os.Root` of the folder that was named. The client gets the open file (`PutOpened`). The same cases now exit 1, and touch nothing outside.

## Cost
One more method in the Go package, and one more call to open each folder on a file's way. A link that is made after the walk and stays inside the folder is still followed.

## Tests
`TestALinkMadeAfterTheWalkDoesNotLeadOutOfTheFolder` and `TestALinkMadeAfterTheStoreDoesNotLeadTheRemovalOutOfTheFolder`, in `internal/app/bulk`.
