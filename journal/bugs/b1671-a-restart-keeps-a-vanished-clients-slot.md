# B1671: a host that is killed keeps the slot of a store whose client vanished, until a purge

Status: limit.

## How it showed
A model that compared the documents with the promises found it, for any restart. P44 says that the space comes back within two deadlines.

## Cause
A host frees only uploads of its present run that nobody has challenged. After a restart it keeps every finished slot.

## Fix
A host that stops cleanly frees those uploads once it has stopped serving. On real processes, a `put` was killed when five hosts had its slots, and one of them was restarted. Two deadlines later it alone still had its slot before the fix, and none did after.

## Cost
If a host restarts between a slot's arrival and its proof, a live client must send it again.

## Why the rest is a limit
Take two histories. In one, a slot arrives, its client vanishes, and the host is killed. In the other its disk is copied at that moment, it proves the slot, and it is put back from the copy.
It starts from the same disk in both, whatever it has written down. P44 wants the slot freed in the first, and P30 and P10 want it kept in the second.

Only others could tell the two apart. A keeper's word will not do, since its catalog may be old or its key stolen (P66, P71). Nor will that of the group's other hosts: the host knows them only from a keeper, and they may have restarted too.
Keeping wins. `status` counts such slots as `slots_unlisted`, and the admin's `purge` frees them.

We first made this argument for every restart. A second model showed that it holds only for a kill.

## Tests
`TestAVanishedClientsSlotIsFreedThoughItsHostRestarts` in `internal/keeper/tests/store` failed without the fix. `TestAHostThatIsRestoredToBeforeAProofKeepsTheSlot` and `TestAPurgeFreesTheVanishedClientsSlotThatAKillHasKept` are the two histories.
