# B1220: hosts that jittered had groups opened one after another

Status: fixed.

## How it showed
In a storm among 40,000 hosts whose answers varied by half a second, about 100 groups were opened a minute, with three files each. A long-lived client's median store took 8 s, against 0.1 s in the calm. None failed.

## Cause
One missed ping took an open group out of use. When some host of every group had just missed one, each store waited for a new group, which was no better. A keeper opens one at a time.

## Fix
Pings may cause three draws within a grace. After a fourth the keeper takes its hosts to jitter, and for a grace only a silence of three seconds takes an open group out of use (`intake/prompt.go`).
A client still avoids a host that it finds silent itself.

We did not choose to settle for an open group whenever one had just been opened. A host that left in those seconds would then stall every store.

## Tests
`TestHostsThatJitterCostFewGroupsAndASilentOneIsStillPassedOver`, in `internal/keeper/tests/store`. One keeper opened 12 to 16 groups in 40 s without the fix, and five at most with it.
In a like trial with five offers a second, their p90 fell from 1.8 and 3.2 s to under 0.1 s. Fake time never showed a median of 8 s, and the large storm has not been run again.
