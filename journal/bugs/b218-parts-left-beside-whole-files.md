# B218: a killed restore could leave a hidden part for good

Status: fixed.

## How it showed
Restores were killed at random moments, at times two at once, and then run to the end. In 8 of 136 rounds the files were all right, but `.holdfast-*.part` files lay beside them.
Found by a model that tested the clients, and wrote none of the code.

## Cause
A part was taken up only by a fetch. It stayed if its file was already whole, as when a run was killed between giving the file its name and removing the hidden one.

## Fix
A restore that finds a file right removes that file's part.

## Cost
One more system call for each file that is there already.

## Tests
`TestARestoreClearsThePartOfAFileThatItHasAlready`, in `internal/app/bulk`.

## Attacked
A second model found that a timeout could throw a part away: see [B293](b293-timeout-threw-away-a-whole-part.md). With that mended, restores were killed, interrupted and timed out for 50 rounds,
at times two at once, and 52 of their parts were damaged. No named file was ever wrong, and each last run left the right files and no part.
