# B1140: a claim that came before its host's record was dropped

Status: fixed.

## How it showed
A lost catalog of 24 million seats had all but one back after 8m15s, and that one only 70 s later. An earlier run was ended with five missing.

## Cause
A host's keeper sends its claims to each group's keeper. If that one's mirror did not have the host yet, it dropped the claim. The host's second inventory makes up for that,
but waits until no more seats have come back for 80 s. The run was not traced further than this match in time; the test shows the fault.

## Fix
A keeper catches up with etcd before it drops a claim of a host that it does not know.

## Tests
`TestAClaimIsWrittenThoughItsHostHasYetToReachTheMirror` in `internal/keeper/recovery`.
