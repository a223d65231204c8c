# B1663: a file of over 1.75 GiB from before release 0.1 is stored a second time from a pipe

Status: open. Effect: requests.

## How it showed
A model that compared the documents with the promises found it. The operators' guide admits it, against P26.

## Cause
Such a file lies whole, and is found only by the ID of the whole, which a stream gives at its end. A client holds back only seven parts. [The options](../files-in-parts.md) are more temporary space, or an index by first part. Neither is built.

## What was tried
We turned off the code that looks for whole files, so that every large file is stored in parts. That would delete about 70 lines. Old files of any size over a part were then stored a second time, from a path as from a stream,
and the two tests of that failed. That breaks P26 and P110 where they now hold, so the code stays. To hold back 4 GiB would break P119.

So this may be a limit. A stream can be read once, and the old copy is known only by the hash of all of it. Until its end, a client must either keep its bytes or send them. An index by first part would be a new record, for which keepers would have to read every such file. A second model did not accept that argument, so the bug stays open.

## Tests
Expected failure: `TestALongFileThatWasStoredWholeIsNotSentAgainFromAStream` in `internal/keeper/tests/store`.

## Known issue
Give `put` the file's path. The second copy costs room and quota, and harms nothing.
