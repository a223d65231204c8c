# B5049: beside a busy writer, `rm` or a mirror in a very large name takes minutes, and stalls that writer

Status: open. Effect: requests.

## How it showed
A model that tested S3 saw it on real processes. Beside a busy S3 writer, `rm` of one path took 100 s in a name of a million, and about 20 s in one of 300,000. Alone it takes 0.1 s (P9). The writer stood for 30 s, and got one 503.

## Cause
A transaction that has been overtaken looks for what the other writer changed, and `Record.ChangesSince` reads all of both listings for that, at each try. So a gap anywhere in the name fails it too.

## Tests
Expected failure: `TestFindingOneChangeReadsLittleOfALargeListing` in `internal/format/listing`.

## Known issue
Pause the other writer, or delete through S3.
