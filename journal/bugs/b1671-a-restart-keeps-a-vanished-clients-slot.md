# B1671: a host that restarts keeps the slot of a store whose client vanished, until a purge

Status: open. Effect: requests.

## How it showed
A model that compared the documents with the promises found it. P44 says that the space comes back within two deadlines.

## Cause
A host frees only uploads of its present run that nobody has challenged. After a restart it keeps every finished slot.

## Why it was called a limit
Take two histories. In one, a slot arrives, its client vanishes, and the host stops and starts. In the other the host stops, is backed up, starts, proves the slot, and is put back from the backup.
It starts from the same disk in both, whatever it has written down. P44 wants the slot freed in the first, and P30 and P10 want it kept in the second.
So a list of unproved slots, saved at a clean stop or synced at each proof, would free slots of acknowledged files after a restore.

Only others could tell the two apart. A keeper's word will not do, since its catalog may be old or its key stolen (P66, P71). Nor will that of the group's other hosts: the host knows them only from a keeper, and they may have restarted too.
Keeping wins. `status` counts such slots as `slots_unlisted`, and the admin's `purge` frees them.

## Tests
`TestAHostThatIsRestoredToBeforeAProofKeepsTheSlot` and `TestAPurgeFreesTheVanishedClientsSlotThatARestartHasKept` in `internal/keeper` are the two histories.

## Why that argument fails
A second model reopened this. A host that stops cleanly knows which slots nobody has challenged, and could free them as it stops. Its backup would then lack the slot, and a live client would have to send it again. That is a cost.
The argument holds only for a host that is killed, whose disk is like a snapshot. No fix has been tried.
Expected failure: `TestAVanishedClientsSlotIsFreedThoughItsHostRestarts` in `internal/keeper`.
