# B2286: a `put` whose `--timeout` is too short for eight files at once stores none of them

Status: fixed.

## How it showed
A model that tested the clients stored 12 files of 10 MB with `--rate 50mbit --timeout 22s`. One takes 6.2 s. Each run exited 5 and stored nothing (P111).

## Cause
Eight stores began at once and shared the link evenly, so the deadline cut off all of them.

## The fix that was undone
Under a deadline, the pace of the stores that are sending is measured each second. If not all can end in time, those nearest to their end go on. The others are stopped and tried again one at a time. What they had sent is lost, as it would have been.
Two other designs were weighed and not built. To begin with two stores still fails a limit that has time for one, and slows every run. To admit stores by the rate so far is misled by duplicates, which is what a second run begins with.

A second model found that it did more harm than the bug. A file that was too large for the limit won the one place and kept it, so small files that 0.1.0 stored were not tried (3 of 3 runs).
With a limit that was just enough, it named 3 files of 8 where 0.1.0 named all (once). And `put --name` still acknowledged none, since it waits five seconds for a version whatever the deadline.
[The patch](../unmerged/b2286-attempt.patch) is kept.

## Fix
Nothing is stopped. Under a deadline, a file of over 128 KiB begins beside others only if the smallest of them would still end in half of the time that is left (`window.leavesTime`).
That goes by 32 KiB/s until a store has ended, and then by the best pace so far. Only bytes that the client has sent count, so duplicates show none.
A file of half the size of any under way may always begin, and so may one that the keepers say they have. A version waits for its files a quarter of the time that is left at most.

## What it costs
If the limit is short for 32 KiB/s, the first large file goes alone, and up to 31 that wait are hashed once more. Duplicates of over 256 MiB then go one at a time.
An uplink that carries under 32 KiB/s of files, or files of 128 KiB or less, still need time for all that begin together.

## Tests
`TestEachPutWithTimeForAFewFilesStoresMore` in `internal/keeper/tests/store`.
