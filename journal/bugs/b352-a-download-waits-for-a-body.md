# B352: a download that announced a body kept its turn for ever

Status: fixed.

## How it showed
128 downloads were sent with `Content-Length: 1`, and no body. 200 seconds later not a byte had moved, and another download still got 503. That breaks P12.
Found by a tester of the gateway, who wrote none of the code.

## Cause
Go's server reads a request's body before it sends the reply. Only uploads gave that read a deadline.

## Fix
Every request's body has the idle time, a minute. An upload renews it as before.

## Cost
None.

## Tests
`TestADownloadWhoseBodyNeverComesGivesUpItsTurn`, in `internal/app/gateway`.

## Attacked
A second tester of the clients, who wrote none of the fix, sent 20 MB slowly, in 78 s, and the new deadline did not end the upload. A slow download came whole too, but took only 41 s, which is within the deadline.
A request that announces a body still keeps its connection for the minute, which mattered once connections were bounded (B421).
