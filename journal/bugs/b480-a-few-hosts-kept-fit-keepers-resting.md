# B480: a few hosts kept fit keepers resting, so one with a full disk kept its work

Status: fixed.

## How it showed
Found by a model that tested B395's fix, on real processes. Five of twelve hosts dropped the packets of two keepers, which gave up their work. Two hosts went on doing so, and the third keeper's disk filled.
All three were then called unfit, so the third kept its share (P50), in four runs of four. With one such host, the other two took over. No store failed, and no repair was seen to be late.

## Cause
A keeper takes its work back only if it misses at most an eighth of the hosts, so that it does not flap. That held even when every other keeper was resting too.

## Fix
While all keepers rest, a fit one takes its work back unless it misses over a third (`tryWaking` in `fitness/fitness.go`).

## Cost
Such a keeper may then do all the work, though it misses up to a third of the hosts.

## Tests
`TestAFewHostsCannotKeepAKeeperRestingWhileNoOtherWorks` in `keeper/fitness` fails without the fix. With it, the two fit keepers took over in both runs of the first case.

## Attacked
By nobody but its author.
