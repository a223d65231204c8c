# B743: a free host's downtime was forgotten after a full catalog

Status: fixed.

## How it showed
Found by the simulator: seed 101258 at 6c635dc broke `counted` and `warned`. While the catalog was at its quota, a host with no shelves began to be mostly down. Once the catalog took writes again it was declared gone.
At its next return it joined as a good host, and was given a seat that had been lost for 45 minutes. `status` then stopped counting that loss and warning of it, though the host was still down for most of the time.

## Cause
Repair gives no seat to a host whose saved downtime is high. The catalog had refused every write of that downtime. The verdict did not carry it, and a host that is gone and has no shelves is not watched, so nothing saved it later.

## Fix
The downtime is saved in the same write as the verdict (`declareGone` in `keeper/members/standing.go`).

## Cost
Such a host must stay for a while before it gets a seat, as it must when the catalog has not been full. A group that is down to k slots still takes it at once.

## Tests
`TestAFreeHostThatWasMostlyDownUnderAFullCatalogGetsNoSeat` in `internal/keeper/tests/members`. The seed passes at 6c635dc with the fix turned on just before the verdict, so that the run is the same until then.
It has not been run on real processes.

## Attacked
By a model that wrote none of the fix, on real processes, for side effects only: the catalog was not filled. The only free host was mostly down, and then gone for a deadline. It came back as a holder died.
It had rebuilt that shelf after 5 s, with a deadline of 24 s.
