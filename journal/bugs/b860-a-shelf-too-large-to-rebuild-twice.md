# B860: a lying rebuilder can make a shelf late that is too large to be rebuilt twice

Status: limit.

## How it showed
By reasoning, in the design of [checked progress](../checked-progress.md). It has not been seen.

## Cause
A host can rebuild a shelf at an honest pace, pass every check, and stop at the last block. The keeper asks n−k more hosts once half of the seat's time is over, which is in
time only for a shelf that an honest host rebuilds in the other half: 12½ minutes after a silent host's grace. A 4 GiB file takes longer on links under about 11 Mbit/s.

## Why it is a limit
Until it stops, such a liar does all that an honest host does. So the only defence is to rebuild every such shelf on n−k+1 hosts at once, which is what B814 was.
That covered shelves of up to 16 minutes, and no larger ones.

## Cost
None.

## Tests
`TestNMinusKLiarsThatDoTheWorkCannotMakeASeatLate` in `planner` has the sizes that are covered.

## Known issue
If one shelf takes over 12 minutes to rebuild, as a 4 GiB file does on links under 11 Mbit/s, a host that does nearly all of that work and then stops can make the repair miss its deadline.
The file stays readable, and another host then rebuilds the shelf. Use a longer deadline on such links, or store smaller files.
