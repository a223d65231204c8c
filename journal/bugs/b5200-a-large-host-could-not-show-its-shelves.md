# B5200: a host with over about 1,940 shelves could not bring a lost catalog back

Status: fixed.

## How it showed
A model that tested the limits found it on real processes. Four hosts had 2,100 shelves each, and their keeper started with an empty disk and `--restored`.
The catalog stayed empty, so nothing was challenged or repaired, while `status` said to start the missing hosts (P35, P37, P4). The keeper's log had "a reply of 2215841 bytes is over the limit of 1048576".

## Cause
A full page of an inventory with labels may have 4 MiB, which `api.Inventory` gives as its `ReplyLimit`. But a server held every reply to the call's `Limit`, of 1 MiB.
`api.ShowProgress` had the same fault, for a shelf of over 65,536 blocks.

## Fix
A server sends a reply that is within either limit. The same test on real processes then brought the catalog back. The fix is in the host, so a host that has not been upgraded still refuses.

## Tests
`TestAReplyMayHaveAllOfItsOwnLimit` in `internal/rpc`.
