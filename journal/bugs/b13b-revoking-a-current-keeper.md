# B13, second half: `revoke` took a current keeper's key, and the steps for a stolen key failed with three keepers

Status: fixed.

## How it showed
`holdfast operator revoke` took the ID of the only member, and exited 0. Every store, proof and repair then stopped, and nothing undoes a revocation.
The runbook's first step for a stolen key, `keeper remove`, is refused in a network of three keepers, since all are members and none is left to take the place.

## Cause
`Revoke` guarded only the network's own key. The runbook's steps had been tried only on a plain keeper.

## Fix
`revoke` refuses any keeper of the folder's newest set, or of a later one that the swarm obeys, and says to remove it first.
The runbook now has the admin add a keeper first, and take the four steps of a change of members before `untrash`.

## Cost
`revoke` first asks the keepers for their set, which takes up to three seconds if one is silent.

## Tests
`TestACurrentKeeperCannotBeRevoked` in `app/admin`. The commands in docs/keepers.md are run as a test on three real keepers. They now
go on, after a member's removal, to `untrash` and to revoking the removed key.

## Attacked
A second model followed the steps for a stolen key on real processes, with a member and a host away, and then erased every keeper's disk. `revoke` refused the current keeper, and every file came back whole.
