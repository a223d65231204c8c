# B3000: an upgraded network with one invitation takes no store after a lost catalog, until its admin signs that it has no sides

Status: fixed.

## How it showed
A second model checked the fix of [B2880](b2880-a-lost-catalog-forgets-an-invitation.md), on fake time. A closed network with one invitation, whose set was silent on sides, lost its catalog.
Every host came back, and the file was whole. Two deadlines later stores were still refused. Such a network never had a limit to lose.

## Cause
Only the host records count the invitations, so a new catalog cannot tell one from three. That is no limit: the tally, which hosts keep, could carry the count.
The refusal also goes by `History.Lost`. By the code, that is true after files were struck out, or after `end-wait` with a whole catalog, where no host's record was lost, and after a loss from before the upgrade.

## Fix
Under a set that is silent on sides, the tally says how many invitations have had hosts. After a loss, stores wait only if the wait's tally counts enough for a limit, or gives no count, and later tallies never count fewer.
A catalog that was lost before this version knows no count, and still wants `holdfast invitation sides`, which is a step of the upgrade.

## Cost
The tally has a new field, which an earlier version ignores.

## Tests
`TestAnUpgradedNetworkWithOneInvitationStoresAfterALostCatalog` in `internal/keeper/tests/members`. `TestALostCatalogDoesNotStandInForTheAdminsWordOnSides` there has the network that must wait.
