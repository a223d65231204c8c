# B1567: `status` may not warn of an old loss whose new host vanishes at once

Status: open. Effect: repair. Not reproduced.

## How it showed
A model that ran seed 33013 of `drill promises` saw it break `warned` (P47). A slot was rebuilt on a host that was cut off at once, and `status` then gave no warning of the old loss.

## Cause
It was not traced. [B753](b753-a-mostly-down-host-gives-a-loss-a-new-date.md)'s fix keeps the date of a loss only if the new holder had already been down.

## Known issue
The warning of a late repair can then come late.
