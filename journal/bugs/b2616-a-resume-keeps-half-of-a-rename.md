# B2616: after `name resume`, a file that was renamed into a lost part of the listing is under neither key

Status: fixed.

## How it showed
A model that tested the fix of [B2492](b2492-one-lost-leaf-hid-a-whole-name.md) copied a key through S3, deleted the source, and destroyed over n−k hosts of the leaf with the copy.
After the resume both keys were 404, though the file's own hosts all ran.

## Cause
That fix keeps every change that the other nodes show, and so the deletion. By reading, a resume used to go back to the last whole version, which had the old key.

## Fix
[A lost node is a gap](../a-lost-node-is-a-gap.md). The new key is `unavailable`, before and after a resume, and returns with the node's hosts. The file is still under its old key in an earlier `NAME@N`.

## Cost
Nothing tells a rename from a deletion, so if the owner mends the gap, the file is under neither key. The command says first that such keys become absent.

## Test
`TestAFileThatWasRenamedIntoAGapIsNeverCalledAbsent` in `internal/keeper/tests/names`.
