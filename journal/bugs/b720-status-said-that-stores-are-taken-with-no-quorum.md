# B720: `status` said that stores are taken while the keepers had no quorum

Status: fixed.

## How it showed
A model's lead, repeated on real processes at the default deadline. Two keepers of three were killed. For about 85 s every `put` failed, while `status` said "Stores are taken" and named no cause. It said only that it was not sure.

## Cause
`status` went by the keeper's session, which outlasts the quorum by up to a lease. An offer asks the quorum each time.

## Fix
A keeper gives its status only if a quorum has just answered it, so a client goes on to a keeper that has one (`report/status.go`). If none has, the last status says that stores are refused, and why.
In the same case the first `status` after the kill said so.

## Cost
With no quorum, `status` takes three seconds more from the start, as it did once the session had ended. The dashboard and the metrics are samples that wait for no quorum, and still go by the session.

## Tests
`TestStatusSaysThatStoresAreRefusedAsSoonAsTheQuorumIsLost` in `keeper/tests/status`.

## Attacked
By a model that did not write it, on real processes at the default deadline. With each keeper of three paused or killed in turn, `status` never said that there was no quorum. With two paused, with all three cut apart,
and with the syncs of two hanging, it said that stores are refused, and why. With two disks full it said so from the time when `put` began to fail. `/readyz` was 503 within four seconds of killing two.
The cost is higher where keepers are silent and not dead: `status` took 16 s with the keepers cut apart, 23 s with two paused, and 21 s if it began just as one was paused.
