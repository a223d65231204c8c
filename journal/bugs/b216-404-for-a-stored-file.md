# B216: the gateway answered 404 to a stored file's ID with a slash after it

Status: fixed.

## How it showed
`GET /ipfs/CID/` and `/ipfs/CID/NAME` gave 404, which means that the swarm is sure that it never acknowledged the file. That breaks P16.
Found by a model that tested the clients, and wrote none of the code.

## Cause
No route matched, and 404 is the router's own answer.

## Fix
Every path under `/ipfs/` is taken as a content ID, and one that is not gets 400.

## Cost
None.

## Tests
`TestOnlyAWholeFileIsStoredOrServed`, in `internal/app/gateway`.

## Attacked
A second model reran the first case on real processes: `/ipfs/CID/` and `/ipfs/CID/NAME` give 400. Of 15 spellings, with GET and HEAD, only `/IPFS/CID` and `/ipfs%2FCID` gave 404, and those are not under `/ipfs/`.
