# B1456: restores of small files take too much of the link

Status: partly fixed. Effect: requests.

## How it showed
Models that tested the clients saw `get --name` read 3,118 MB to restore 30 MB, and `get --rate 4mbit` of files of 2,000 bytes take 22 Mbit/s.

## Cause
A name was restored in the order of its keys, which goes round more packs than the cache holds. The rate counts only the bytes that are delivered, and not padding, look-ups or spare requests.

## Fix
The files of one pack are restored together. The rate is not fixed: it has to be counted on the connections, without hosts then seeming slow.

## Tests
`TestTheFilesOfOnePackAreRestoredTogether` in `internal/keeper`. `TestTinyFilesKeepToTheRate` in `client` is expected to fail.

## Known issue
`get --rate` counts only the files' own bytes, so files of a few kB take several times the rate. Give a lower one for those.
