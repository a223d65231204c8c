# B805: `get --timeout` never tried its hosts again while a keeper was waiting for others

Status: fixed.

## How it showed
On real processes, a keeper was restarted with only k of a file's hosts running. A reader could not reach those for its first second. `get --timeout 40s` waited out the 40 s and exited 4, and a second `get` read the file at once.

## Cause
While a keeper says that more hosts may come, a reader asks it again until the timeout. It read only from locations that had a new host. The step that gives failed hosts another try came after that wait, and so never ran.

## Fix
During that wait, a reader that lacked hosts and learns of no new one forgets which it has tried (`client/locate/search.go`).

## Cost
Such a reader calls the file's hosts again every three to five seconds until its timeout.

## Tests
`TestAReaderTriesItsHostsAgainWhileAKeeperWaitsForOthers` in `client`.
