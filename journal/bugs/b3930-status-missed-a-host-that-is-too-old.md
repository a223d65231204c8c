# B3930: `status` once gave no warning of a running host that is too old

Status: fixed.

## How it showed
In `make upgrade`, one host keeps the old program. Over a minute after the keepers' upgrade it was still running, and `status` had no warning at all, which broke P75.
A minute earlier `status` had counted it. That was one run of seven, on three cores that were shared with a second run and with other tests. No file was lost or read wrongly.

## Cause
The run had a build from before the fix of [B3832](b3832-status-forgot-an-old-host.md), and its record has the same signs: a keeper had restarted, and only one of three warned.
Reading found a second way. One ping that failed for another reason made a keeper forget that the host is too old, and one with no seats was then never pinged again.

## Fix
A keeper forgets that only once the host has been silent for a grace. See `TestAHostIsTooOldUntilItHasBeenSilentForAGrace`.
