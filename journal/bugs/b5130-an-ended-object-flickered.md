# B5130: after a keeper's restart, an ended object went from 404 to 200 and back

Status: fixed.

## How it showed
A model that tested the fix of [B5020](b5020-an-ended-object-was-still-listed.md) restarted three keepers in turn. Up to 4 of 10 objects were 200 again after a 404, for up to 4 s. All were past their ends.

## Cause
Each keeper went by its own reading of the catalog's clock, which includes time that it has not written yet. A restart loses that.

## Fix
Keepers go by the clock as it was last written, on which all agree once they have caught up. An object is then absent up to a minute later.

## Tests
`TestATermThatIsPastStaysSoAfterARestart`.
