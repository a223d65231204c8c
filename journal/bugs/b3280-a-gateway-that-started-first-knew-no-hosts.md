# B3280: a gateway that started before the hosts could not read without keepers, though its config named hosts

Status: fixed.

## How it showed
`TestTheVersionThatPutPrintedNeedsNoKeeper` failed in 4 of 36 runs on busy cores, with a 503 from the gateway. A trace showed that the gateway knew of no host at all.

## Cause
A client read its config, and the file beside it, only when it started. `dev` starts the gateway first, and names the hosts in the config later. The gateway asks a keeper
for hosts every second or two, and the test killed the keeper before an answer had any. `get`, with the same config, worked.

## Fix
A client reads both files again before a sweep, and while it knows of no host, at most once a second. So `invitation refresh` also reaches a gateway that is running.
The test is unchanged. `TestARunningClientUsesHostsThatWereWrittenDownSinceItStarted` covers both files.
