# B1520: an index that broke off looked whole over HTTP/1.0

Status: fixed.

## How it showed
A model that tried real clients suspected it. nginx speaks HTTP/1.0 to a gateway unless it is told otherwise, and a sync deletes what an index lacks.

## Cause
HTTP/1.0 has no chunks, so a body without a length ends when its connection does.

## Fix
For such a request the gateway first lists the folder to learn the page's length. That costs a second pass.

## Tests
`TestAnIndexThatBreaksOffNeverLooksWhole` in `internal/app/gateway`.
