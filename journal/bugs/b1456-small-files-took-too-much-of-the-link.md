# B1456: restores of small files took too much of the link

Status: fixed.

## How it showed
Models that tested the clients saw `get --name` read 3,118 MB to restore 30 MB, and `get --rate 4mbit` of files of 2,000 bytes take 22 Mbit/s.

## Cause
A name was restored in the order of its keys, which goes round more packs than the cache holds. The rate counts only the bytes that are delivered, and not padding, look-ups or spare requests.

## Fix
The files of one pack are restored together. Every byte that arrives on a connection is charged to the rate, and a read waits before it begins until the rate has allowed for those.
To hold back the connections themselves would make hosts seem slow. The same restore then put 4.2 Mbit/s on the loopback, which counts packets' headers and both directions too.

## Tests
`TestTheFilesOfOnePackAreRestoredTogether` in `internal/keeper/tests/names`, and `TestTinyFilesKeepToTheRate` in `client`.
