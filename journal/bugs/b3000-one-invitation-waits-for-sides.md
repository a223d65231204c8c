# B3000: an upgraded network with one invitation takes no store after a lost catalog, until its admin signs that it has no sides

Status: open. Effect: requests.

## How it showed
A second model checked the fix of [B2880](b2880-a-lost-catalog-forgets-an-invitation.md), on fake time. A closed network with one invitation, whose set was silent on sides, lost its catalog.
Every host came back, and the file was whole. Two deadlines later stores were still refused. Such a network never had a limit to lose.

## Cause
Only the host records count the invitations, so a new catalog cannot tell one from three. That is no limit: the tally, which hosts keep, could carry the count.
The refusal also goes by `History.Lost`. By the code, that is true after files were struck out, or after `end-wait` with a whole catalog, where no host's record was lost, and after a loss from before the upgrade.

## Known issue
Reads and repairs go on, and the store's error names the command. Run `holdfast invitation sides --dir network --none`, which is a step of the upgrade.

## Tests
`TestAnUpgradedNetworkWithOneInvitationStoresAfterALostCatalog` in `internal/keeper/tests/members` is expected to fail.
