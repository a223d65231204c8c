# B423: uploads at once crowd each other out of a gateway's slow uplink

Status: open.

## How it showed
In a healthy swarm, a router limited what a gateway sent to 250 kbit/s. Of eight uploads of 100 kB at once, seven got 503, after 331 to 405 s. No answer was wrong, but it breaks P28.
With `--max-uploads 2`, and callers that tried again after a 503, all eight were stored in 116 s. Found by a tester of the gateway, who wrote none of the code.

## Cause
That of B355, whose fix is in `put` alone. The client limits stores by memory and processor, and not by its link.

## What was tried
No fix. *Left to try:* move B355's second try into the client, where the body has been spooled and can be read again. That would serve pipes too.

## Cost
None.

## Tests
Expected failure: `TestStoresAtOnceAllPassOverASlowUplink` in `client`.

## Known issue
On a slow uplink, such as 250 kbit/s, many stores at once through a gateway or the Go package can keep each other from their hosts, so that most fail as `busy` after minutes.
Nothing that was acknowledged is at risk. Give such a gateway `--max-uploads 2` and try again after a 503, or make two stores at a time.
