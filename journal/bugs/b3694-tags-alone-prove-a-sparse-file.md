# B3694: a host's tags alone often proved a file with long runs of zeros

Status: fixed.

## How it showed
[On real processes](../trying-to-forge-a-sum.md). Some files of 101 KiB each had one byte that was not zero. Hosts that summed zeros for one, with their true tags, passed 13 of 46 challenges.
P382 says that a dropped slot is found in one period.

## Cause
Those sums are true: the challenged symbols are zeros. Only a file with a whole stripe of zeros was kept on Merkle proofs.
The hole was wider than filed. In a file of 110 kB that ends in 10 KiB of zeros, as a tar may, some challenges already ask for nothing else.

## Fix
The tagger notes the stored symbols that are zeros, and goes through every challenge that can be drawn. If one asks for those alone, at any index, the file keeps its Merkle proofs.
To leave out every file with a symbol of zeros was simpler, but padding makes such symbols in many files.

It left out none of 1,499 random files of 64 to 650 KiB, and none of 264 real ones of up to 8 MiB (zip, ar, JSON, gzip and era1). Sparse disk images and databases will be left out more often.
A host can still keep a slot of one repeated byte compressed. It then has the slot.

## Tests
`TestTagsAloneProveNoFileHoweverManyOfItsBytesAreZeros` in `internal/format/sums`.
