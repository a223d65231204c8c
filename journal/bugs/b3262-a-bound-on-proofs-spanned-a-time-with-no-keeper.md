# B3262: if the keepers' clocks are put back while all are down, `stat` could say `held` of slots that have long had no proof

Status: fixed.

## How it showed
A model that had not written [B2133](b2133-another-keepers-clock-dated-proofs.md)'s fix ran three keepers of the build that `check/wrong-clocks` makes. It killed them and one host, and started the keepers 30 s later.
`stat --json` said that the dead host's slots had been proved at least 12 s after it was killed. With right clocks and one keeper the same steps gave no false date.

## Cause
Keepers that start take from the catalog the date through which all was proved, and age it by their wall clocks. If those were put back meanwhile, the downtime seems shorter, or none. No keeper can know ([B175](b175-a-wrong-clock-hides-an-old-loss.md)).

## Fix
`stat` gives no bound that lies before the keepers' unbroken run (`slotsOf` in `lookup/stat.go`). A later one rests only on proofs within that run, which steady clocks have timed.
To distrust only a date that is still to come would miss a clock that was put back by less than the downtime.

At first `held` still went by the saved date. Now `stat` challenges each held slot whose last proof may lie before that run (`proveUntimed`). One that passes has a last proof of now, and any other is `suspect`.
To call them all `suspect` unasked would make every file `unavailable` for a proof period after each restart of a lone keeper. The figures of `status` are [B175](b175-a-wrong-clock-hides-an-old-loss.md).

## Cost
For about a proof period after all keepers start, a `stat` costs up to n challenges, and waits up to 7.5 s for a holder that does not answer. A holder that is slower than that is `suspect` meanwhile.
A keeper has at most four such challenges open to one host, so a flood of `stat` can make others' slots `suspect` in that period, and their files `unavailable`. Reads do not depend on it.

## Two runs on overloaded cores
The same steps were run eight times with the fix. Two, on overloaded cores, gave four and two dates within a node's downtime, among thousands. The script allowed 0.3 s, and did not log by how much they were out.

Another model got such dates by starving the client. It killed a host, and asked three keepers with wrong clocks again and again for that host's one last proof.

| `stat` | calls | the date, from the kill |
|---|---|---|
| ran freely, and took up to 0.2 s | 25 | 0.07 to 0.09 s before |
| was stopped for 0.5 s after every 4 ms, and took 5 to 10 s | 6 | three as above, two 0.43 s after, and one 1.1 s before |

That is the error of `ClockLag`. A reply shows a wrong clock's lag only to within the length of the call. So a fast keeper's dates come out late by the time that its reply took to be read, and a slow one's early by the time before it answered. Right clocks are not corrected at all.
The first script's logs cannot show that its six dates were these. It is not mended: to err only early would date every proof back by a whole wait for keepers, whenever one is a millisecond fast.

## Tests
`TestStatBoundsNoProofTooLateAfterAClockIsPutBackWithNoKeeper` in `keeper/tests/reads`. `TestStatInventsNoLastProofWhenTheKeeperThatCheckedItHasRestarted` asked for a bound after a restart, and now asks for none.

`TestASlotWithNoProofForHoursIsNotHeldIfAClockIsPutBackWithNoKeeper` in `keeper/tests/status` tests the state. The rig of `keeper/lookup`, whose holders answer no challenge, now stands for keepers that have run for a day.
