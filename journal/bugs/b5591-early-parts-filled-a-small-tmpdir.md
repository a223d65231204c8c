# B5591: parts that came early could fill a small `TMPDIR`

Status: fixed.

## How it showed
A model that reviewed the design read it in the code. It was not seen on real processes.

## Cause
Parts that are ahead of the search for secrets could take 6 GiB, whatever was free. On a smaller disk the part that the search needed then found no room, and nor did any other upload.

## Fix
They take at most half of what is free, which is a third to a half of the disk, and others wait for their turn. An upload passes over missing numbers once it has half of that. Held and spooled parts now have one account (`tempRoom`).

The first fix added the spools back to what is free, though some had not been written yet. A model that tested S3 sent 24 early parts together, which took 184 MiB of 200, and another client's PUT was cut off.

## Cost
A part that was to be held, and whose file cannot be made, now fails, as any other body in `TMPDIR` would.

## Tests
`TestPartsThatComeEarlyDoNotFillASmallDisk` in `s3/internal/front`, with parts that come in turn and together.
