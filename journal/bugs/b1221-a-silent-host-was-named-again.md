# B1221: a keeper named a silent host again, and the client made a copy of its own

Status: fixed.

## How it showed
`TestAHostThatHasJustGoneSilentStallsNoStoreAndLosesNoSeat` failed once: no other operator could count on the copy.

## Cause
A client can find a host silent half a second before its keeper does. In a small swarm every shared key may draw that host, which in that test is one time in fifty.
The keeper then named it again while its own ping was still out, and the client insisted.

## Fix
Before it names a host that the operator would avoid, the keeper waits for the pings that it has sent to those hosts. Other stores do not wait meanwhile.

## Tests
`TestHostsThatTheClientFoundSilentFirstAreNotNamedAgain`, in `internal/keeper/tests/store`, failed five times in six without the fix.
