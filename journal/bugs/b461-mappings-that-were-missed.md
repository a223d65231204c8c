# B461: on an overlay, `put --remove` still missed some writers' mappings

Status: fixed.

## How it showed
As in B424, a program mapped a file that it had opened for writing, and closed its descriptor. On an overlay `put --remove` deleted the file if the mapping was read-only for the moment,
if the file's name had a newline, or if it was mapped through a hard link that had since been removed. On ext4 it left all three alone. That breaks P23. Found by a model that tested B424's fix, and wrote none of the code.

## Cause
The search went by the path and the present protection that `/proc/PID/maps` shows.

## Fix
It goes by device and inode, and by whether the mapped file was opened for writing, which `/proc/PID/map_files` shows. The three files are now left alone.

## Cost
`put` maps the file itself, to learn the device and inode that the kernel shows for it.

## Tests
`TestAMappingIsFoundWhateverItsNameAndProtection`, in `internal/app/bulk`.

## Attacked
Only by its author, with the cases in B424.
