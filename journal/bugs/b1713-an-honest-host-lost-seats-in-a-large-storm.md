# B1713: an honest host can lose seats while a very large loss is repaired

Status: open. Effect: repair. Not reproduced.

## How it showed
Seen by a model that measured storms, in one run of three in which a fifth of the hosts went at once: seed 365904384. One honest host lost its seats for 11 slots (P6). No log was kept.

## Cause
Not traced. The storm lasted four deadlines, and load excuses a late proof or read only for a grace and a half. [B1423](b1423-a-restart-robbed-a-slow-host.md) may have added to the host's load.

## Known issue
While a loss of far over 5% of the hosts is repaired, a sound host that the repairs overload can have shelves moved. No file is at risk from that.
