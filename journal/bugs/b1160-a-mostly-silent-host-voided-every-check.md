# B1160: a host that went silent at each read could void every check

Status: fixed.

## How it showed
`TestAHostThatGoesSilentAtEachReadIsReplacedInTime` failed 8 of 210 runs, with its slot still lost after a deadline (P4, P56).
We first suspected the extra read that [B970](b970-one-lucky-read-ended-a-complaint.md) had added. The logs of three failures ruled that out.

## Cause
A check is void if its first read fails and the host is then silent, since the host has probably just gone down. Usually that read is made again when the host answers, and then counts.
But a host that is mostly silent gets no second read, so each of its checks was void. Its failed reads stopped adding up at 5 minutes of the 7.5 that cost a shelf.

## Fix
That excuse is not for a host that was mostly silent before the check began (`readUntilServed` in `keeper/audit/reads.go`).

## Cost
An honest host that is just back from a long outage, and goes down again during a check, has that check's time counted against the complaint. One check alone is still no verdict.

## Tests
The same test passed 300 runs of 300.
