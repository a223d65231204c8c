# B2286: a `put` with time enough for three files never stored one

Status: fixed.

## How it showed
A model that tested the clients stored 12 files of 10 MB with `--rate 50mbit --timeout 22s`. One takes 6.2 s. Each run exited 5 and stored nothing (P111).

## Cause
Eight stores began at once and shared the link evenly, so the deadline cut off all of them.

## Fix
Under a deadline, the pace of the stores that are sending is measured each second. If not all can end in time, those nearest to their end go on. The others are stopped and tried again one at a time. What they had sent is lost, as it would have been.
Two other designs were weighed and not built. To begin with two stores still fails a limit that has time for one, and slows every run. To admit stores by the rate so far is misled by duplicates, which is what a second run begins with.

## Tests
`TestEachPutWithTimeForAFewFilesStoresMore` in `internal/keeper`.
