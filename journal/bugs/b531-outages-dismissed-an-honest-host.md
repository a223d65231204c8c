# B531: reads that a host missed in its outages dismissed it for a day

Status: fixed.

## How it showed
Found by the simulator: seed 90587 at 3a3fd73 broke `progress`, `settled` and `warned`. It was traced by a developer who wrote none of the code, and has not been shown on real processes.
Six honest hosts of eleven were mostly down for 48 minutes, while strangers complained of hosts at random. Five of them were still `gone` 54 minutes after their last outage.
The swarm took no store, and 84 slots stayed lost for want of hosts. No file was lost.

## Cause
A silence does not stop the clock of a complaint, since a host can feign one. A host that is gone keeps its seats while nobody can take them, so its complaints went on being checked.
Each check that its outages spoiled counted as a failed read, and three of those dismiss a host for a day. Anyone can complain.

## Fix
A host that is gone already, and is silent again during the check, still loses that shelf. But the failed read is recorded only if it has none yet (`goneAndSilent` in `keeper/audit/excuses.go`).
That one makes it a last choice, and has each new shelf of it read before it takes a seat ([B275](b275-a-proof-ended-a-loss-that-reads-had-shown.md)). Wrong bytes always count.

## Cost
A hostile host that withholds its shelves only while it is gone and silent is not dismissed for that. Its seats move all the same, and it gets none back without serving a read.
Failed reads that end before a host is gone count as before, since it could otherwise hide from readers in short silences. Three of those still dismiss it, until a day has passed or the admin unbans it.

## Tests
`TestAHostThatWasMostlyDownIsNotDismissedForTheReadsThatItMissed` in `keeper/tests/members`. With the fix added to 3a3fd73 the seed passes.

## Attacked
By a model that did not write it. On real processes, a host that was paused nine tenths of the time for over two deadlines, under readers, was good again within seconds. But no failed read was recorded, so that run did not reach the fix.
From the code alone: a host's count of failed reads is never cleared, so one of any age keeps the next from being recorded, and the host is then not made a last choice. Its new shelves are still read before they take a seat.

A model that tested the operator's tools kept three, and then four, of five hosts paused or killed for about nine tenths of five deadlines, under three readers, with no host free. Failed reads were recorded this time, and no host showed more than one.
None was dismissed, and every file was whole afterwards. In the second run one host, with a failed read and two stalls, still counted as slow 30 s after its last outage, as a penalty should make it. The log does not say whether the fix spared a read.
