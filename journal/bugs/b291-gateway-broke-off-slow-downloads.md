# B291: the gateway broke off a slow download that was moving

Status: fixed.

## How it showed
A reader that took 10 kB each second got 4.0 MB of a file of 30 MB, and then the end of the connection. The swarm was healthy. That breaks P12.
Found by a model that tested the fix of B212.

## Cause
Each write had a minute. The kernel wakes a blocked writer only once a good part of the socket's buffer has left, which may be over a megabyte.

## Fix
A write fails only when the socket has taken no byte for a minute (`gateway/idle.go`). That reader now gets the whole file, and one that reads nothing is still cut off.

## Cost
A blocked write is tried again every six seconds. A very slow reader keeps its turn for as long as it moves.

## Tests
`TestOnlyADownloadThatStandsStillIsBrokenOff`, in `internal/app/gateway`.

## Attacked
A second model read 30 MB at 4 and 20 kB a second for 100 s, and then fast, while two hosts of four were killed. Both got the whole file. A reader that took nothing was cut off.
