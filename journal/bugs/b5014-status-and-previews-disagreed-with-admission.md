# B5014: `bytes_admissible` and the admin's previews disagreed with admission

Status: fixed.

## How it showed
A model that tested the admin's tools found both on real processes (P536, P255, P637).
- A side had hosts of 400 MB and 20 MB. `status` would take 375 MB more, and 28 were taken.
- Four hosts on 500 kbit/s joined seven on 200 Mbit/s. `invitation sides` said "Nothing would stop", and signed. Every store was then refused. `invitation revoke` did the same.

## Cause
There were three reckonings. The draw went by each host's room. `status` allowed for distinct hosts only in the whole network, and added up the room of a side or of the invited hosts. The admin's commands counted hosts and room, and knew nothing of links and disks.

## Fix
- The draw and `view.Headroom` ask one function what stores may take on a host (`Room.ForStores`). `Headroom` works out what fits on distinct hosts for the whole network, for the invited hosts and for each side, and takes the least. `bytes_admissible`, `full_in_seconds` and the share of temporary files go by it.
- Before `invitation sides`, `invitation revoke` or `invitation hosts --close` signs a set, a keeper works out `Headroom` under it (`set/preview`). If no file would be admitted, or no keeper says, the command changes nothing, unless the first two are given `--yes`.

`plan` shares the forecast and the reserve with them. It takes all hosts to have room enough, and says how much that is.

## What it does not cover
- `bytes_admissible` does not allow for the limits on regions and machines, which give way when they must.
- The list that `invitation hosts` shows before it invites anyone still goes by counts and room. The keeper is asked once the hosts are invited, before the network is closed.
- The same model saw that keepers take a link that no host has stated or met for 100 Mbit/s. No storm was run to show that this makes a repair late, and it is unchanged.

## Cost
One more call for each preview. A network that is full already needs `--yes` for these changes.

## Tests
`TestWhatStatusWouldAdmitFitsOnTheHostsThatMayHaveEachSeat` and `TestAPreviewOfASetAgreesWithAdmissionUnderIt` in `internal/keeper/tests/status`, and `TestNothingIsProposedOrSignedUnderWhichTheKeepersWouldAdmitNoFile` in `cli`.
