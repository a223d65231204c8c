# B948: a file that changed between two of its parts was acknowledged as a mix of both states

Status: fixed.

## How it showed
Found by reading, and then on real processes, while [checking parts, names and lanes](../checking-parts-names-and-lanes.md). A program had a file of 24 parts mapped into memory,
and changed its first and last bytes during a `put`. That exited 0, with a content ID that was neither the old file's nor the new one's.

## Cause
A write to a mapped page that is already dirty leaves the file's time as it was. A file in one piece is read twice, and the reads are compared.
So is each part, but nothing compared the parts with the file as a whole. `--remove` deleted nothing wrongly, since it hashes the file again first.

## Fix
A file of up to 4 GiB is hashed first in any case, to find out whether the swarm has it in one piece. If its parts then give another ID, the store fails with `ErrChanged`.
The test is `TestAFileThatChangesBetweenItsPartsIsNotAcknowledged`. For larger files, see [B949](b949-a-very-large-file-that-changes-unseen.md).
