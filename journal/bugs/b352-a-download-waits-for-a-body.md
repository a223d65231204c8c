# B352: a download that announced a body kept its turn for ever

Status: fixed.

## How it showed
128 downloads were sent with `Content-Length: 1`, and no body. 200 seconds later not a byte had moved, and another download still got 503. That breaks P12.
Found by a model that tested the gateway, and wrote none of the code.

## Cause
Go's server reads a request's body before it sends the reply. Only uploads gave that read a deadline.

## Fix
Every request's body has the idle time, a minute. An upload renews it as before.

## Cost
None.

## Tests
`TestADownloadWhoseBodyNeverComesGivesUpItsTurn`, in `internal/app/gateway`.

## Attacked
A second model that tested the clients, and wrote none of the fix, sent and fetched 60 MB slowly, in 73 and 96 s, and the new deadline ended neither.
A request that announces a body still keeps its connection for the minute, which mattered once connections were bounded (B421).
