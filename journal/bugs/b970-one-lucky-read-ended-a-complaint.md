# B970: a host that seldom served could outlast the deadline by one lucky read

Status: fixed.

## How it showed
`TestAHostThatServesOnlyTheLastReadOfEachCheckLosesItsSeat` failed about once in a hundred runs, where the host hangs up and answers pings late. Its slot was still lost after a deadline (P4).

## Cause
The logs of two failures showed two ways.
- A check's first read failed during a silence, and was made again when the host next answered a ping. The host chooses that moment. It served, the complaint was closed, and the next probe came 13 minutes later.
- A check had reached its verdict, and was waiting for the host to admit the loss. Meanwhile a stray shelf of that seat was dropped, which changes the seat, so the verdict was void. The next check's first read happened to be served.

## Fix
A read that is served only after a silence leaves the complaint open, for one more at a random time. A verdict that rests on a grace and a half of failed reads is written to the seat as it is after the wait (`audit/check.go`).

A third way showed later, once: a verdict after a single check was void for the same reason, and its failed reads were forgotten with it. They are now saved in the complaint.

## Cost
An honest host that was silent during a check is read from once more.

## Tests
That case passed 360 runs in a row. Before the fix it failed 6 of 652.

`TestAHostThatGoesSilentAtEachReadIsReplacedInTime` still failed 2 of 150 runs afterwards, with its slot late. That had another cause: [B1160](b1160-a-mostly-silent-host-voided-every-check.md).
