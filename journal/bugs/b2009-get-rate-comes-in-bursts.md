# B2009: `get --rate` holds only on average, and takes the whole link for a few MiB at a time

Status: fixed.

## How it showed
A model that tested the clients restored ten files of 1 MB at 2 Mbit/s. 68 Mbit came within two seconds, and then nothing for 30 (P117). 779d6422 does the same.

## Cause
The rate held back reads that had yet to begin, and what they delivered. Each read up to 6 MiB ahead.

## Fix
Each request to a host now waits for its turn at the rate, as a rebuild's waits for room on its link. That wait is not held against the host. A batch has half a second's bytes, or one stripe.
On real processes, four files of 1 MB at 2 Mbit/s took 16.1 s with either program. The fullest second had 2.2 Mbit, where 779d6422 had 16.7.

## Cost
A request to a silent host takes its turn too. A model that tested the fix paused 16 of 24 hosts. A file that needs 12 s then took 32 to 42 s at 200 and 500 kbit/s, and 18 s at 1 Mbit/s, where 779d6422 took 14. With three paused there was no cost.

## Tests
`TestAFetchKeepsToTheRateInEachSecond` in `client`.
