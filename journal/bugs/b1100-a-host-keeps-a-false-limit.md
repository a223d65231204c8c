# B1100: a host that finds its own limit can take a trickle for it, and is slow to learn better

Status: fixed.

## How it showed
A store took twice its time, as one host took its slot at 0.41 MB/s on a link of 100 Mbit/s. With `--link` it did not. [The runs](../the-s3-front.md#a-store-that-took-twice-as-long).

## Cause
If a queue that is not the host's own stands for a second, the host takes whatever it was carrying for its capacity. It cannot tell the difference then, but it was slow to find out afterwards:
- The capacity is the upper quartile of 16 rates, so it rose by a quarter only every two seconds or more.
- It narrowed the windows of uploads to fit the guess. An upload from far away then never reached the limit, so the host never tried a higher one.

Both were found by reading the code. Which of them slowed that store was not traced.

## Fix
Probes that carry clearly more, with no queue, drop the old rates, and four in a row drop the limit. Uploads' windows are narrowed only for a limit that was given, or that a probe has confirmed.

## Tests
`TestAFalseLimitEndsSoonAfterMoreIsWanted` in `host/link`. The windows have no test.
