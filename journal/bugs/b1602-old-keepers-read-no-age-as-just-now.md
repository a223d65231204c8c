# B1602: in a rolling upgrade, old keepers could say a false `not_found`

Status: fixed.

## How it showed
A model that tested the first fix of B1409 upgraded three of five keepers that had been cut off and replaced. They then denied 12 of 12 new files (P16, P75).

## Cause
That fix sent no age for a host that had never answered, and a keeper of 779d6422 read that as zero.

## Fix
The largest age stands for "never", as it always had on the wire, and is now read so. That also mends what a new keeper hears from an old one.

## Tests
`TestAHostThatHasNeverAnsweredIsNotHeardOfInGossip` in `internal/keeper/members`.
