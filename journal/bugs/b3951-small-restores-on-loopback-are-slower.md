# B3951: on loopback, a restore of many small files can be slower than in release 0.1

Status: open. Effect: requests. Not reproduced.

## How it showed
In [the release's figures](../figures-of-release-0.2.md), `get --list` fetched 0.73 times as many files a second as ba470c3f in one set of alternating runs, and 0.93 in another. In the first the release had a busier neighbour. It was not traced.

## Tests
None. It compares two builds' use of the processor, which is free on fake time. The runs have not been repeated on a quiet machine.

## Known issue
Where the processor is the limit, and not the link, a restore of small files may take up to a third longer than it did.
