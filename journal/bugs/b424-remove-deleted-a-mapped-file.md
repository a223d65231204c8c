# B424: on an overlay, `put --remove` deleted a file that was mapped for writing

Status: fixed.

## How it showed
A program mapped a file for writing, and closed its descriptor. On an overlay, which is what a container's own files are on, `put --remove` deleted the file. On ext4 it left it alone. That breaks P23. Found by a model that tested the clients, and wrote none of the code.

## Cause
The mapping holds the file beneath the overlay, and the lease is on the one above, so it was granted.

## Fix
On an overlay, `/proc` is also searched for a shared mapping of the file that can be written. The same case now leaves the file alone.

## Cost
Three such searches for each file that is removed from an overlay. One took 0.1 to 0.8 s on a busy machine with some 750 processes.
Only the processes that `put` may look at are searched, so another user's mapping is seen only by root; `--min-age` covers the rest.

## Tests
`TestAFileThatIsMappedForWritingIsNotAtRest`, in `internal/app/bulk`. It shows this bug only where it may mount an overlay.

## Attacked
By a model that tested the fixes, and wrote none of them, on a real overlay and on ext4.
- Three kinds of mapping were still missed on the overlay: B461. A private mapping rightly does not keep a file.
- A file was deleted while it was mapped directly in the overlay's upper folder, whose use the kernel leaves undefined.
- Where `put` gets no lease (another user's file, and no `CAP_LEASE`), a mapping is not looked for on any file system, and with `--min-age 1m` an old mapped file was deleted. There `--remove` asks for a `--min-age`, as the operators' guide says.
