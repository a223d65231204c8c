# B2009: `get --rate` holds only on average, and takes the whole link for a few MiB at a time

Status: fixed.

## How it showed
A model that tested the clients restored ten files of 1 MB at 2 Mbit/s. 68 Mbit came within two seconds, and then nothing for 30 (P117). 779d6422 does the same.

## Cause
The rate held back reads that had yet to begin, and what they delivered. Each read up to 6 MiB ahead.

## Fix
Each request to a host now waits for its turn at the rate, as a rebuild's waits for room on its link. That wait is not held against the host. A batch has half a second's bytes, or one stripe.
On real processes, four files of 1 MB at 2 Mbit/s took 16.1 s with either program. The fullest second had 2.2 Mbit, where 779d6422 had 16.7.

## Tests
`TestAFetchKeepsToTheRateInEachSecond` in `client`.
