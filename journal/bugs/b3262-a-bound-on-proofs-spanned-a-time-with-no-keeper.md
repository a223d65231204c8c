# B3262: after a time with no keeper and a clock that was put back, `proved_after` was too late

Status: fixed.

## How it showed
A model that had not written [B2133](b2133-another-keepers-clock-dated-proofs.md)'s fix ran three keepers of the build that `check/wrong-clocks` makes. It killed them and one host, and started the keepers 30 s later.
`stat --json` said that the dead host's slots had been proved at least 12 s after it was killed. With right clocks and one keeper the same steps gave no false date.

## Cause
Keepers that start take from the catalog the date through which all was proved, and age it by their wall clocks. If those were put back meanwhile, the downtime seems shorter, or none. No keeper can know ([B175](b175-a-wrong-clock-hides-an-old-loss.md)).

## Fix
`stat` gives no bound that lies before the keepers' unbroken run (`slotsOf` in `lookup/stat.go`). A later one rests only on proofs within that run, which steady clocks have timed.
To distrust only a date that is still to come would miss a clock that was put back by less than the downtime.

## Cost
For about a proof period after all keepers start, a slot whose proof none of them saw has neither `last_proof` nor `proved_after`.
Whether such a slot is `held` or `suspect` still goes by the saved date. So with such a clock, a host that answers keeps `held` until its turn, which is within a period.

## Not explained
The same steps were run eight times with the fix. Six gave no date within a node's downtime. Two, on overloaded cores, gave four and two among thousands, and the script did not log which field they were in, or by how much.
The guess is that a fast clock is corrected only to within the time that its reply took, which the script's 0.3 s did not allow for. That was not checked.

## Tests
`TestStatBoundsNoProofTooLateAfterAClockIsPutBackWithNoKeeper` in `keeper`. `TestStatInventsNoLastProofWhenTheKeeperThatCheckedItHasRestarted` asked for a bound after a restart, and now asks for none.
