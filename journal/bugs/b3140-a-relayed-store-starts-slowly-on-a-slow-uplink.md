# B3140: on an uplink of 1 Mbit/s a relayed store loses about a minute at its start

Status: open. Effect: requests. Not reproduced.

## How it showed
`drill links --cases big --big 8MiB --operator-link 1mbit`. The first 16 stripes were all given up just before they arrived. Three such runs were stopped before they ended, so it is not known how long the store takes.

## Cause
The client takes its uplink for 100 Mbit/s until it has seen more, and sets the first stripes' deadlines by that.

## Known issue
On a very slow uplink a large store may make no progress for its first minute.
