# B38: once the first keepers were replaced, old hosts could not join again, and `stat`, `status` and `/readyz` failed

Status: fixed.

## How it showed
All three keepers were replaced in turn, as the guide says, and their names left the DNS. Each host that was then off for a grace never joined
again: "cannot tell this machine's address". A config that was used only for `stat` or `status` exited 4 for good, and a gateway's `/readyz`
and dashboard gave 503, also after a restart.

## Cause
Each of these had a list of keepers of its own, made from the settings alone. A host looked for its own address on the route to the invitation's keepers.
`stat` and `status` never asked who the keepers are. And a host remembered only the keepers that were working when it last heard, which may be one.

## Fix
Each process has one list (`api.Keepers`), which keeps every keeper of the signed set that it has heard of. A host saves that list, and finds its address by it.
Every question that a client asks brings the list up to date, and the dashboard and `/readyz` use the client's.

## Cost
`stat` and `status` make one more call. The client has two new methods, `Ping` and `Keepers`.

## Tests
`TestAHostFindsItsAddressByEveryKeeperThatItHasHeardOf` in `host`, and `TestAConfigThatIsOnlyUsedForReportsLearnsOfNewKeepers` in `client`.

## Attacked
A second model ran both first cases again, which held, and undid both parts: the client's test still passed, and is now strict enough to fail. One keeper at two addresses in the list counted twice towards `not_found`: see [B21](b21-second-catalog.md).
