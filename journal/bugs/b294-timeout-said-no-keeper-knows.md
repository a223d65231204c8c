# B294: a timeout said that no keeper knew of a file that had been found

Status: fixed.

## How it showed
The four runs of [B293](b293-timeout-threw-away-a-whole-part.md) that lost their part said that no keeper knew of the file, though one had just named its hosts.
Found by a model that tested the fix of B218.

## Cause
A search that had a location, but no time left to try it, had no error from a read, and so was reported as a miss.

## Fix
It says that the file had not arrived yet (`client/locate/search.go`). None of the same 31 runs now reports a miss.

## Cost
None.

## Tests
`TestATimeoutDoesNotSayThatAFoundFileIsUnknown`, in `client`.

## Attacked
All 30 timeouts of the second model's runs for B293 said that the file had not arrived yet.
