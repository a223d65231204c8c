# B2300: `keeper announce --overrule` lost the catalog if the member that was left was behind

Status: fixed.

## How it showed
A model that tested the admin's tools found it. A network had gone from one member to three, and the admin's folder was from before. The first keeper had been down during some stores.
The overrule exited 0, and that keeper went on with its old catalog, though the other two ran seconds later. Files stayed readable, but names needed a resume.

## Cause
The new set left out the members that the folder did not know. They thus counted as removed, and nobody waits for a removed keeper.

## Fix
Where the folder knows no majority of the overruled set's members, or of its former members, the rest stay as plain keepers. The usual change of members then carries the catalog over.
The cost is a `keeper remove` for each that is not wanted, or is gone for good. The command says so.
So a recovery from the loss of all keepers and the admin's folder now has that step too, and the script that showed [B1401](b1401-overrule-forgot-a-code.md) breaks in its set-up without it.
A copy with two `keeper remove`s after the overrule holds: all 16 files were listed and verified. The overrule and the removals exit 4, as no keeper can confirm them yet, and `keeper announce` then succeeds.

We did not build a refusal while there is no quorum, since it would leave no way out when the other members are gone.

An old copy now [takes the newest set](../an-old-folder-takes-the-newest-set.md) if most of its members answer, and `--overrule` then changes nothing.

**Three cases were left,** if they do not, or the copy has changes of its own: a set that 0.1.0 signed has no addresses, so its members cannot be kept. Nor can a member whose address one of the folder's keepers has.
A later model found a third case. If a mistaken overrule has made a removed keeper the lone member, overruling from the right copy loses the catalog, since [B2307](b2307-overrule-brought-back-a-removed-keeper.md)'s fix keeps removed keys out. Files stay readable.

One rule now covers them: an overrule whose set would go on without most of the members that may have the catalog is refused, and changes nothing.
The admin can hand the catalog over from the other copy first. `--yes` goes on, for when those members are gone or cannot be trusted.

## Tests
`TestOverrulingKeepsTheMembersThatMayHaveTheCatalog` in `internal/app/cli`. `TestAnOldFolderRecoversFilesOfALaterCodeOnceTheDeadMembersAreRemoved` in `e2e` has the whole recovery.
`TestOverrulingDropsTheMembersOfASetWithoutAddressesOnlyIfTold` and `TestUndoingAMistakenOverruleKeepsTheCatalog` have the refusal. As expected failures they had wanted those members kept, which no set can do.
A model that did not write the fix read them, and noted that they now assert only a refusal: `--yes` still drops those members.
