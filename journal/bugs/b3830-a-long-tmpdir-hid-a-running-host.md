# B3830: `host status` took a running host to be stopped, if both its folder's path and `TMPDIR` were long

Status: fixed.

## How it showed
A reviewing model's script `host_takes_far_more_than_its_traffic_budget` could not be set up with a `TMPDIR` of 86 bytes. Each host logged that its disk could not hold a socket. The code was the same at ba470c3f.

## Cause
A socket's path has about 100 bytes at most. For a longer one the host borrows a link in `TMPDIR`, and that path could be too long as well.

## Fix
The link is then made in `/tmp`, except on Windows.

## Tests
`TestAHostIsSeenToRunThoughItsFolderAndTMPDIRAreTooLongForASocket` in `internal/app/volunteer` fails without the fix.
