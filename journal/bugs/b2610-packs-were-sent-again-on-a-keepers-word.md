# B2610: on a slow link, `put --name` sends unchanged files again if only the keeper cannot reach one of their hosts

Status: partly fixed. Effect: requests.

## How it showed
A model that tested the fix of [B1522](b1522-unchanged-files-were-charged-again.md) cut one host off from the keeper, but not from the client. `verify --name` passed.
Yet `put --name --timeout 20s` of 100 unchanged files waited 10 s, sent them again and doubled the quota used (P26, P175). 0.1.0 does not.

## Cause
That fix took the keepers' `repairing` for final, so the pack was never proved.

## Fix
Such a pack gets five seconds to be proved. After one failure the keepers are believed for the rest of the run, since a proof without that bound waits for a silent host, which was B1522.
In the rerun the `put` took under a second, and stored nothing.

## Cost
A host that really is silent holds a run up once, for five seconds at most.

## What is left
The proof reads the pack, and up to 32 run at once. If the link or `--rate` is too slow for that, the files wait for a repair and may be sent again, which 0.1.0 does not do.
By reading, files that are too large to pack get no such proof. Nothing is lost.

A very small file that lies in a version, and not in a pack, is still judged on the keepers' word. A model that tested the fix saw `put --name --timeout 6s` exit 5 on one.

## Test
`TestAPackIsNotSentAgainForAHostThatOnlyTheKeeperCannotReach` in `internal/keeper`, whose last step is expected to fail.
