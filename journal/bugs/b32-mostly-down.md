# B32: a host that answered once in each grace kept its seats for ever

Status: partly fixed.

## How it showed
A host that was down for 270 s and up for 15 s, as in a crash loop, still had its seats after two hours, and `status` did not warn. Five such
hosts of a file's six made every read fail for an hour, with six good hosts free.

## Cause
Any answer ended a silence, and only the present silence could make a host gone.

## Fix
A host has a balance of *downtime*: the time for which it was down, less the time for which it has answered since (`judge/downtime.go`). At 2½ graces it is gone,
and it stays so until the balance is below that again. From 1½ graces on it is the last choice for new shelves. One silence adds a grace at most.

Adding up all silences would rob slow hosts, which are silent while each answer is on its way. So a silence counts only as far as probers confirmed it, and only if a
ping failed, or if the host then answered promptly, as a process does after a pause.

## Cost
A host that is down for much more than half the time now loses its seats, though it is always back within the grace. One that is up for half the time loses nothing.
It also caused half of [B124](b124-slow-host-gone-for-a-failed-ping.md): a slow host can be declared gone for a few failed pings.

## Tests
`TestHostsThatAreMostlyDownLoseTheirSeats` in `internal/keeper`. `TestAHostThatIsMostlyDownIsGoneUntilItStays`, `TestASlowHostIsNeverDown` and
`TestShortSilencesDoNotAddUpForAHostThatAnswersHalfTheTime` in `judge`.

## Attacked
A second reader had a hostile host serve for 15 s in each 285, and either answer probers all the time or answer every ping late. Neither counts as downtime, and challenges and read probes
wait until it answers, so it still had its seat after three deadlines (`TestAHostileHostThatIsMostlySilentLosesItsSeat`, an expected failure). Its keeper sees the same of an honest host
that is slow, or that it alone cannot reach, so no fix was tried; the rule that [B36](b36-stallers.md) wants, extended to reads, would be one.

## Known issue
A hostile host can keep its seats while it serves readers for only a few seconds in every five minutes, if it answers other nodes' probes meanwhile, or answers every ping late.
It must still keep its slots and prove them. A file stays readable at all times while at most n−k of its hosts do so, and the admin can revoke a host that `status` keeps showing as silent or slow.
