# B2286: a `put` whose `--timeout` is too short for eight files at once stores none of them

Status: open. Effect: requests.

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

## A second fix that was undone
[It stopped nothing](../unmerged/b2286-second-attempt.patch), and began a large file beside others only if the smallest would still end in time, at the pace of the stores that had ended. The expected failure passed.
But among far hosts a first store's time is round trips, so the pace was far too low. A model that tested it at 200 ms got exit 5 for six files of 500 kB with `--timeout 5s`, which take 2.8 s together.
The pace would have to come from the bytes that leave while the first store runs. What stays of it is that a version waits for its files a quarter of the time that is left at most.

## What to do
Give a longer `--timeout`, or fewer files.

## Tests
`TestEachPutWithTimeForAFewFilesStoresMore` in `internal/keeper/tests/store` is expected to fail.
