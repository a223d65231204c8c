# B870: guests that give wrong fingerprints can stop every store of a closed network

Status: fixed.

## How it showed
On real processes, 14 invited hosts stored 4 of 12 for two writers. Guests then joined whose program flipped one bit of each fingerprint. Each row is 30 seconds.

| lying guests | acknowledged | failed | median store |
|---|---|---|---|
| 1 | 89 | 0 | under 0.2 s |
| 4 | 53 | 0 | 0.4 s |
| 20 | 0 | 8 | |

The swarm ended with 386 copies of 142 acknowledged files and 8 failed ones. Every guest stayed `good`, and no warning named them.

## Cause
A keeper cannot tell a wrong fingerprint from a wrong slot, so it blames nobody, and its own test of a host asks for no fingerprint. Only the client learns who lied, and it starts anew with each store.
Guests are free, so each try meets new ones. This is [B42](b42-spoiled-stores.md) by another route, and closing a network does not prevent it.

## Fix
- **A store can avoid all guests.** The client asks for that once hosts in guests' seats have failed two of its tickets in any way, or one ticket for a group of one file (`client/upload/guests.go`).
  The keeper grants it if the invited hosts can fill a group. It rests on the operator's word, so a copy whose draw it changes is that operator's alone, as [with any host that is insisted on](../no-second-draw.md).
- **The client remembers false fingerprints** that drove it to this, for one deadline. Its other stores then leave no spoiled copies.
- **The keeper checks a host that the client names.** It reads that host's slots back and works out their fingerprint (`intake/mismatch.go`). A host that gave another has contradicted itself,
  which no operator can bring about. It goes last for every operator's stores for a deadline, and that keeper's `status` names it for a day.

The last alone would not do: a guest that is caught comes back under a new key, and one that refuses the read is never caught.
Nor can the keeper blame the guests whose fingerprints differ from those of the invited hosts, since an operator can send wrong slots to just them.

## Tests
`TestGuestsThatLieInTheirFingerprintsStopNoStore`, and `lying_guests_test.go`, in `internal/keeper/tests/store`.
`TestLyingGuestsStopNoStoreThatNeedsHonestGuests` and `TestLyingGuestsThatJoinedFirstDoNotStopStoresForGood` fail without the second fix.

## The second fix
Where the invited hosts could not fill a group, a stranger could still outnumber the honest guests. Such a store now gets the guests that joined first, leaving out those
that its operator has blamed within a deadline (`intake/guests.go`). A new key cannot get ahead of an honest guest, and each spoiled try uses up some of the liars that are ahead.

It costs load on the oldest guests, and the copy is its operator's alone. Each new client process still leaves up to two spare copies, which is B42.
If dozens of liars joined before every honest guest, an operator's first store in a deadline may use up its tries. Both fixes were tested on fake time only.
