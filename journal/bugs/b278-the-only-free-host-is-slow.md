# B278: a lost shelf is not rebuilt if the only free host answers minutes late

Status: fixed.

## How it showed
Found by the simulator: seed 73047 at the commit that fixed B276, traced by a developer who wrote none of the code at fault. The keepers kept restarting, and every free host sat on its moves
but one, which was honest and very slow. A seat stayed lost for over a deadline (P4). That the slow host is the cause there is inferred: the tests below show it without the liars.
In seed 52229 at 2e387c5 no keeper restarted. Five waits for the slow host timed out, and the seat moved after 42 minutes.

## Cause
A keeper gave a move up if its host left one poll unanswered for a short time while its pings were late too. A host that answers two minutes late never finished one.
And such a move takes three answers, the order, a poll and the proof, so a keeper that never runs for that long begins it again each time.

## Fix
A host that counts as slow has a grace for each poll, as a holder that repairs in place already had (`awaitRebuild` in `keeper/repair/rebuild.go`).

For the restarts, a move now needs only one round of answers in a keeper's life.
- A slow host is saved among those that were tried as soon as it is asked. The next keeper may ask it again, as a last resort, before its first ping is answered (`shortOfRoom`).
- A slow host that has been asked before gets its challenge together with the order, and takes the seat if it passes (`proveEarly`). If not, the move goes on as usual.

A keeper that never lives for one answer of a host cannot use it at all.

## Cost
If a slow host hangs in a move, that is noticed up to a grace later. The seat's steps start other hosts meanwhile, as before. A move to a slow host takes one more write, and perhaps a needless challenge.

## Tests
`TestALostShelfIsRebuiltOnTheOnlyFreeHostThoughItAnswersLate` in `keeper/tests/proofs`.

## Attacked
Briefly, by a model that wrote none of it, on real processes at a deadline of 60 s. The only free host ran for 0.1 s in every 4 s, and a dead holder's seat moved in 15 s, twice. With two such hosts, one of which
then stopped for good, it moved in 19 s and 23 s. These runs were not repeated without the fix, and no keeper restarted.

A second model made both free hosts run for 0.15 s in every 3 s, at a deadline of 120 s, and paused the first that began the shelf. The file was whole on the other 27 s and 32 s after its holder's death.
