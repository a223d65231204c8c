# B1980: `status` said that stores were taken while hosts refused every new shelf

Status: fixed.

## How it showed
A model that worked on the stores left it as a lead (P286). With four hosts for a code of four, and one host's folder closed to new files, every store was `busy`, and `status` said for an hour that stores were taken.

## Cause
A host offered the free bytes of its disk, whether or not it could make a file there. And a store refuses a draw with a host that has just failed to make a shelf, while `status` only asked whether there is a draw.

## Fix
After a failed shelf, or a failed save of its state, a host tries a small file. It offers no room until that works (`host/writable.go`), so every keeper knows, and so does `host status`.
The store and `status` judge a draw by one function, `checkDraw` in `keeper/intake`.

A host that offers room and refuses on purpose shows in `status` for a beat after each refused store. A test of it could say no more, since it could pass the test and refuse the store.

## Cost
One small write a beat on a host whose folder is failing.

## Tests
`TestStatusKnowsThatHostsCannotMakeShelves` in `internal/keeper/tests/store`.
