# B1451: `put --remove` outlasted SIGTERM by minutes

Status: fixed.

## How it showed
A model that tested the clients saw it still run 120 s after the signal, on an overlay with 60,000 files.

## Cause
It searched all processes for the writers of each remaining file.

## Fix
It examines no file once it has been interrupted. The same case ends 0.6 s after the signal.

## Tests
`TestAnInterruptedStoreExaminesNoMoreFiles` in `internal/app/bulk`.
