# B2287: `put` of a folder failed under `ulimit -n 64`

Status: fixed.

## How it showed
A model that tested the clients gave the clue. Of 300 small files, 243 failed with "too many open files". With a limit of 100 none did.

## Cause
The client keeps its connections to half of so low a limit, but `put` still opened 32 files at once, and their folders.

## Fix
It has one file under way for each 12 descriptors. That slows it only under a limit of less than 384.

## Tests
`TestAStoreKeepsWithinALowLimitOnDescriptors` in `internal/app/bulk`.
A second model found that `put --name --remove` still failed. It now has the same bound: `TestANamesFilesAreRemovedUnderALowLimitOnDescriptors` in `e2e`.
