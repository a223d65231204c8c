# B905: a host can lose a shelf because a storm's rebuilders fill its queue

Status: open. Effect: repair.

## How it showed
`drill storm --true-weight --hosts 40 --link 1200kbit --deadline 90s --liar --random 0.05 --over 0 --code lanes`, on a busy machine. Seven hosts that were not slow
were found to have stalled, and one honest host lost a slot. One host was serving 69 rebuilders.

## Cause
Found by reading, and not confirmed for that run. A keeper's check reads shares as a rebuilder would, and so waits in the rebuilders' queue. If that read runs out of time,
a storm excuses only a host that counts as slow.

## What was tried
Leaving the complaint open for any host whose shares are late in a storm, in `readUntilServed`. The [later storms](../the-targets-storm.md) had this, and one of them still found two stalls.
It was not kept: it lets any host withhold shares until a storm ends, and the simulator's liars were not run against it.

## Tests
`TestAHostIsNotBlamedForSharesThatQueueBehindAStorm` in `keeper/audit` is an expected failure.

## Known issue
On very slow links with a short deadline, a storm can keep an honest host so busy that it fails a keeper's read, and a shelf of its is rebuilt elsewhere. No data is lost.
