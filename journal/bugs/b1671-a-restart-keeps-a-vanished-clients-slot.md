# B1671: a host that restarts keeps the slot of a store whose client vanished, until a purge

Status: open. Effect: requests.

## How it showed
A model that compared the documents with the promises found it. P44 says that the space comes back within two deadlines. The guides say that it can take `purge`, and the rule `space-back` excuses that.

## Cause
A host does not write down which slots it has proved, so after a restart it keeps every finished one (P30). No fix has been tried. For a slot that it did prove, P30 and P44 cannot both hold unless a keeper's word may free it.

## Tests
Expected failure: `TestAVanishedClientsSlotIsFreedThoughItsHostRestarts` in `internal/keeper`.

## Known issue
`status` counts such slots as `slots_unlisted`, and `holdfast purge` frees them.
