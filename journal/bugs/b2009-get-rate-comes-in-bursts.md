# B2009: `get --rate` holds only on average, and takes the whole link for a few MiB at a time

Status: open. Effect: requests.

## How it showed
A model that tested the clients restored ten files of 1 MB at 2 Mbit/s. 68 Mbit came within two seconds, and then nothing for 30 (P117). 779d6422 does the same.

## Cause
The rate holds back reads that have yet to begin, and what they deliver. Each reads up to 6 MiB ahead.

## Fix
None was tried. Requests to hosts would have to wait for the rate, without those hosts then seeming late.

## Tests
`TestAFetchKeepsToTheRateInEachSecond` in `client` is expected to fail.
