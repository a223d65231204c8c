# B5621: a `put` whose time ran out while it read a file failed that as `failed`, and not as `busy`

Status: fixed.

## How it showed
The check's scenario `old-and-full` found it on real processes (P5), and a script then in 10 of 808 lines. The model that worked on [B2286](b2286-a-put-with-a-time-limit-never-advanced.md) saw it in that bug's test, for files that had waited until the deadline. Exit 1 tells a script that another run will not help.

## Cause
The search for secrets ends with its context, and that error passed for one of the disk's.

## Fix
`upload.ReadFailure` makes a timeout `busy`, for every reader of a file or a stream that is being stored.

## Tests
`TestAStoreThatBeginsAfterItsDeadlineIsBusy` in `internal/keeper/tests/store`.
