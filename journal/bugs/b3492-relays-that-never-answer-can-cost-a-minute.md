# B3492: relays that never answer now and then cost a store over 20 seconds, and its test then fails

Status: open. Effect: requests. Not reproduced.

## How it showed
`TestBadRelaysCostOnlyTime/never` in `internal/client/scatter` stores 12 MiB while 8 of 12 hosts take stripes and never answer. It allows 20 s, and mostly takes 5, 9 or 14.
It failed in 2 of 247 runs at 91871831, in 5 of 165 at c2e14ce1, and in 4 of 235 at 760e4063. Those took 20 to 25 s, and one 65 s. No test shows it at will.

## Cause
Not traced. We suspect `try.mayBeOurs`: when all stripes under way are with such relays, nothing overtakes them. The client then blames its own link, halves its limit, waits longer, and tries those relays again.
An attempt at [B3491](b3491-a-late-stripe-made-the-uplink-seem-fast.md) that let fewer stripes overtake made 6 of 89 runs take up to four minutes.

## Known issue
If most hosts of a group take stripes and never answer, a store can take a minute longer. It still ends, with the right bytes.
