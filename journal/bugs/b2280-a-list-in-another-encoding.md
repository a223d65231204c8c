# B2280: a JSON list that was saved as Windows-1252 restored wrong paths

Status: fixed.

## How it showed
A model that tested the clients saved a list so. `März` was restored with U+FFFD for `ä`, with exit 0. `côte` and `cête` became one path, so `get --latest` exited 0 with a file missing (P103, P125, P128).

## Cause
Go's JSON decoder replaces bytes that are not UTF-8.

## Fix
Such a line is a bad line, and its error names the encoding. `put` never writes one, since it gives such a path as `raw_path`. In the plain form a path may have any bytes, so there they are restored as they stand.

## Tests
`TestAListAsPeopleSaveItIsReadRightlyOrRefusedWithTheCause` in `internal/app/bulk`.
