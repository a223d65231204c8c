# B949: a file of over 4 GiB that changes during `put`, but keeps its size and time, is stored as it was read

Status: limit.

## How it showed
By argument, from [B948](b948-a-file-that-changed-between-its-parts.md). Only a change within the part that is being stored is noticed.

## Why it stays
The content ID is that of the bytes that were read, as a copy made by `cp` would be, and those bytes are kept. To notice the change, every such store would have to
read its file from the disk once more. `--remove` does that before it deletes anything. Store a database from a snapshot, or while it is stopped.
