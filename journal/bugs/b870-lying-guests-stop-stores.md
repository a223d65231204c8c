# B870: guests that give wrong fingerprints can stop every store of a closed network

Status: open. Effect: requests.

## How it showed
On real processes, 14 invited hosts stored 4 of 12 for two writers. Guests then joined whose program flipped one bit of each fingerprint. Each row is 30 seconds.

| lying guests | acknowledged | failed | median store |
|---|---|---|---|
| 1 | 89 | 0 | under 0.2 s |
| 4 | 53 | 0 | 0.4 s |
| 20 | 0 | 8 | |

The swarm ended with 386 copies of 142 acknowledged files and 8 failed ones. Every guest stayed `good`, and no warning named them. `TestGuestsThatLieInTheirFingerprintsStopNoStore` is the expected failure.

## Cause
A keeper cannot tell a wrong fingerprint from a wrong slot, so it blames nobody, and its own test of a host asks for no fingerprint. Only the client learns who lied, and it starts anew with each store.
Guests are free, so each try meets new ones. This is [B42](b42-spoiled-stores.md) by another route, and closing a network does not prevent it.

## What was tried
Nothing was built. A store that guests have spoiled could be drawn from invited hosts alone, where those can fill a group. That takes a change in the client and in the keeper.

## Known issue
Many hostile guests can make every `put` end as `busy`, though the invited hosts could take the files. No stored file is at risk. Revoke the hosts that the errors name.
