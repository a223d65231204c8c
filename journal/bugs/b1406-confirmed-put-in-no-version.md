# B1406: confirmed writes to one key were in no version

Status: fixed.

## How it showed
Of 20 overlapping PUTs, 17 were in no version. Found by a model that tested S3, on real processes.

## Cause
A batch kept only the last change to each key.

## Fix
A write to a key that the batch changes waits for the next. N writes to one key now take N versions.

Three leads on `Name.Apply` were reproduced and mended too: a refused write stored its packs, replaced content kept its old ETag, and a date outside 1678 to 2261 was accepted. A panic in a condition ends the program, by design.

## Tests
`TestEachWriteToOneKeyIsInTheVersionThatItWasGiven`, `TestARefusedWriteStoresNoPack` and `TestAnObjectThatIsReadAndChangedIsWrittenAsItIs`.
