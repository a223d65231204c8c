# B2400: the gateway's `HEAD` of a small file in a name said 200 with every host down

Status: fixed.

## How it showed
A model that tested the gateway saw it on real processes, with `--cache 0`, after one earlier `HEAD` (P159).

## Cause
`HEAD` passed by the gateway's cache, but not the client's own caches of packs and versions.

## Fix
It passes by those too (`client.WithoutCache`). `GET` still uses them, as their bytes are right.

## Cost
Each such `HEAD` reads a pack or a version, which as a rule has up to 256 KiB.

## Test
`TestTheGatewayAsksHostsForAHeadOfASmallFile` in `internal/keeper`.
