# B217: a `verify` that was paused reported sound slots as unproved

Status: fixed.

## How it showed
`verify --list` was stopped for 135 seconds in a healthy swarm. In two runs it then reported 121 and 120 of 201 files as short of slots. `put`, `get` and `stat` went on unharmed. That breaks P9.
Found by a model that tested the clients, and wrote none of the code.

## Cause
One challenge without an answer ended all of a host's challenges in that batch, whether the host had been silent, the connection had broken, or the time had run out during a pause.

## Fix
A challenge is made a second time unless the host answered, or had its time and no more. The seed is the same, so a host gains no second draw by hanging up.
The rounds of [B353](b353-verify-on-a-slow-link.md) have since taken the place of this rule.

## Cost
A host that cannot be dialled is tried twice in each batch. A pause that ends within a second after a challenge's time has run out is still taken for the host's silence.

## Tests
`TestVerifyRepeatsAChallengeThatItsHostHadNoChanceToAnswer`, in `client`.

## Attacked
A second model stopped 42 runs of `verify`, with and without roots, `stat --read` and `get --list` for over 130 seconds, each at a different moment. All exited 0.
With few descriptors `verify` still failed sound files: see [B290](b290-client-ran-out-of-descriptors.md).
