# B818: syncing a folder did nothing on Windows

Status: fixed.

## How it showed
Found by reading. A new shelf is acknowledged once its folder has been synced, so after a power cut on Windows it might have lost its name.

## Cause
Three copies of the function each assumed that Windows cannot flush a folder. It can, through a handle that is open for writing with backup semantics.

## Fix
There is one function, `disk.SyncDir`, and on Windows it flushes such a handle. It still does nothing where the user may not write to the folder, or the file system says that it has no such call.

## Cost
One more flush for each new shelf or saved file on Windows. It was not measured.

## Tests
**This was not run on Windows.** It compiles and passes `go vet` for it. The tests of `disk` call it, but only a power cut could show that it has an effect.
