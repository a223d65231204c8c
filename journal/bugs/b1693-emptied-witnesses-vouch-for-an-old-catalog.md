# B1693: if the keepers are restored without `--restored` and most hosts lose their disks, a name has an old version and newer files are `not_found`

Status: fixed.

## How it showed
A model that tested the [witnesses](../witnesses-of-each-write.md) found it on real processes. Four of 13 hosts, at 2 of 6, were off while a file and a version were acknowledged.
The keeper's disk went back, and the other nine started with empty folders. Within 4 s `ls NAME` gave the old version, and after a grace the file was `not_found`. That breaks P10, P16 and P82.
It did not show if the nine kept their disks or stayed off, nor with only two disks emptied. Unlike [B55](b55-the-admins-word.md), it needs no host's backup.

## Cause
By reading: `CanTestify` relies on `KeptItsDisk` in `keeper/recovery/generation/tally.go`, which is true for any host that has no seats in the tally. Neither it nor `newsFor` looks at the tally's witnesses.

## Fix
A witness with no tally and no old shelf is not heard. It is given a tally only once enough others have answered, or the catalog has been counted as lost.

## Cost
After a restart of all keepers, a witness with an empty disk counts as away. If too few others are left, names wait for `end-wait --yes`.

## Tests
`TestWitnessesWithEmptyDisksDoNotVouchForAnOldCatalog` in `internal/keeper/tests/witnesses`.
