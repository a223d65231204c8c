# B202: an empty file stayed lost after its hosts had their slots back

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, and wrote none of the code. On real processes, every host started without its disk, and later with it again.
A group whose only file was empty stayed `lost` for three deadlines, with all its slots on the disks, and `status` warned of it (P4, P25, P48). With a file of one byte it healed in two seconds.

## Cause
A repair that has failed for want of slots waits until the keeper has read a lost file. That check reported a file when it came to its last stripe, and an empty file has none.

## Fix
An empty file has been read once its head has (`gather/encoding.go`).

## Cost
None.

## Tests
`TestACheckOfEncodingsReadsAnEmptyFile` in `internal/gather`.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, with three keepers and the regenerating code, every host started without its disk. When the disks came back, the keepers were restarted too, and one holder stayed away. The empty file was whole in 4 s.
