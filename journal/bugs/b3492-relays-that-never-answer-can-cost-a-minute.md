# B3492: relays that never answered now and then cost a store over 20 seconds

Status: fixed.

## How it showed
`TestBadRelaysCostOnlyTime/never` in `internal/client/scatter` stores 12 MiB while 8 of 12 hosts take stripes and never answer. It allows 20 s, and mostly took 5, 9 or 14.
It failed in 2 of 247 runs at 91871831, in 5 of 165 at c2e14ce1, and in 4 of 235 at 760e4063. Those took 20 to 25 s, and one 65 s.

## Cause
Only a later stripe that overtakes it tells a silent relay from a slow uplink. With none, the client waits four times as long, and halves its limit. But it chose relays by their load alone, and not by whether they had delivered.
In a traced run of 19.8 s, the silent relays held all 16 turns on the uplink, which cost 9.5 s. At the end the last two stripes had their second tries at silent relays, which cost 5.3 s.

The run of 65 s had a second cause, which a model that read the code traced. Each stripe that was given up added its timeout to the link's times. Twelve at once raised the usual time from 0.85 s to 9.2 s, and the stripes that were still out got over 70 s.

## Fix
While some relay has delivered, one that has not gets one stripe at a time, and no second try. Of those whose last stripe was overdue only one is tried at a time, and none with a ticket's last stripes. No time limit changed.
The store then took 3.4 to 3.9 s in 200 runs.

A timeout is no longer a measure of the link. Stripes that are given up together are one stall, which halves the limit once. Those that begin after it get four times as long, and at most sixteen, until one gets through.

## Tests
`TestRelaysThatNeverAnswerAreNotTakenForASlowUplink` and `TestStripesThatAreGivenUpTogetherAreOneStall` in `internal/client/scatter`, which have no clock and no chance in them.
