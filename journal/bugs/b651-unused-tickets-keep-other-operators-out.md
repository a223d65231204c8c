# B651: an operator with no quota can keep the others out with stores that it does not finish

Status: open.

## How it showed
Found by a tester of the fix of [B573](b573-stores-at-once-all-passed-admission.md), which caused it, on real processes (P65). An empty swarm with three keepers was full at 56 MB.
An operator with no quota ran 60 slow `put`s of 1 MB. Another stored 4 MB, and was then told `busy`. `status` said that the swarm was storing, and gave no warning.
Once the first operator was revoked, the second stored 52 MB more.

## Cause
Tickets count against what the swarm could heal for as long as they are renewed. The margin that is left to the other operators is used up by their first files.

## Fix
None has been tried. A keeper cannot tell a slow store from one that will never end, so to let the others past its ticket brings B573 back. It would have to end old tickets
when another operator needs their room, which can starve an honest large file. B573's fix stays, since a swarm that cannot heal in time is worse than one that refuses stores.

## Cost
None.

## Tests
`TestUnusedTicketsOfAnOperatorWithNoQuotaKeepNobodyOut` in `keeper` is expected to fail.

## Attacked
There is no fix to attack.

## Known issue
Stores that are under way count as if they had ended. So an operator whose quota is as large as what the swarm could still take, or that has none, can have the others told `busy`
by beginning stores and not finishing them. `status` does not show it. Nothing is lost. Give every operator a quota, and revoke one that does this.
