# B32: a host that answered once in each grace kept its seats for ever

Status: fixed.

## How it showed
Found by models that read the code at f0f747d.
A host that was down for 270 s and up for 15 s, as in a crash loop, still had its seats after two hours, and `status` did not warn. Five such
hosts of a file's six made every read fail for an hour, with six good hosts free. After a first fix a hostile host could still do so, if it answered probers all the time, or answered every ping late.

## Cause
Any answer ended a silence, and only the present silence could make a host gone. Read probes waited until the host answered, and one read that was served closed a complaint.

## Fix
A host has a balance of *downtime*: the time for which it was down, less the time for which it has answered since (`judge/downtime.go`). At 2½ graces it is gone,
and it stays so until the balance is below that again. From 1½ graces on it is the last choice for new shelves. One silence adds a grace at most. It counts though probers reach the host, unless that serves other hosts' reads,
and goes on counting once the host is gone. The loss is dated from the first silence in the balance.

Adding up all silences would rob slow hosts, which are silent while each answer is on its way. So a silence counts only if the host then answers promptly. A host that answers late is
judged by its reads instead. It is probed while it is silent, at times that it cannot foretell. A complaint stays open until the host serves the first read of a check, and the time for which it
refuses or hides from reads adds up until then. At a grace and a half it loses the shelf (`audit/check.go`). That replaces the rule that excused one failed read.

A host that refuses nothing, and holds each call until it is next awake, keeps its seats. It is never later than an honest host that takes 270 s over everything, so any rule that evicted
it could be dodged by answering later still, or would evict slow hosts. Instead, [readers now wait for it](b36-stallers.md).

## Cost
A host that is down for much more than half the time loses its seats, though it is always back within the grace. One that is up for half the time loses nothing.
Routine probes come every 5 to 10 minutes, not every 10, which is a third more of them. A host's record has a new field, and a complaint a changed one.

## Tests
In `internal/keeper/tests/members`: `TestHostsThatAreMostlyDownLoseTheirSeats`, `TestAHostileHostThatIsMostlySilentLosesItsSeat`, `TestAHostThatServesOnlyTheLastReadOfEachCheckLosesItsSeat`,
`TestAHostThatIsMostlyDownStaysGoneAndItsLossKeepsItsDate` and `TestAHostThatKeepsItsSeatByAnsweringLateServesAReaderWithNoTimeout`. In `judge`: `TestAHostThatIsMostlyDownIsGoneUntilItStays`,
`TestASlowHostIsNeverDown` and `TestShortSilencesDoNotAddUpForAHostThatAnswersHalfTheTime`.

## Attacked
A model that tested repair, and wrote none of the code, found that the second fix took seats from honest hosts in two ways: [B240](b240-a-broken-path-counts-as-downtime.md) and [B241](b241-outages-count-as-failed-reads.md).
With processes, no seat moved when hosts were killed for 0.8 of a grace in each 1.7, or had their packets dropped for 0.4 in each 0.85. Nor did one when a lone keeper was paused, or cut off from all hosts, for most of the time.
The first case passes: a host that was frozen for 15 s in each 17 lost its seat after 100 and 118 s, at a deadline of 120.
The tests fail if silences that probers reach never count, or if failed reads do not add up. None failed when a gone host's silence stopped counting, so `TestAHostThatIsGoneCannotWorkOffItsDowntimeInBriefReturns` was added.
