# B630: `purge --absent` struck out readable files after the shelf size had been lowered

Status: partly fixed.

## How it showed
Noted as a cost of [B89](b89-false-records-outlast-a-key.md)'s fix, and run by a tester of that fix. On real processes, a network made with `--shelf-size 1GiB` had seven files of 90 MiB in one group.
The setting was taken out of `keeper.toml`, and the group's hosts were revoked and kept running. All seven were read. `purge --absent --yes` then struck out the two that end beyond 512 MiB,
and they were `not_found` (P11, P16). With the setting left alone, or with 3a3fd73, nothing was struck out.

## Cause
A revoked host's proof did not count for a file beyond the end of any shelf, and that end follows the present setting.

## Fix
Such proofs are passed over only if an unrevoked host of the group answers and lacks the file (`trash/absent.go`). A thief adds junk to a group whose honest shelves never had it, and a true file was on every shelf.
They are also passed over only once the admin may have shut a keeper out: the signed set is not the first, or one of its keepers is revoked. Only a keeper's key can list such junk.

## What is left
An unrevoked host may have lost its slot of a true file. The catalog and the shelves then show just what they would if the file had been planted, since nothing that the admin signs says how large shelves once were.
B89's fix is kept: the junk stops the repair of a whole group and takes only a stolen key, and this takes a changed setting, a later set, revocations, a loss and the admin's order.

## What was tried
- To spare any file whose slots decode to its content ID. The junk in B89's test is a well-formed file, which its hosts prove and serve, so that would spare it too, and its group would stay unrepaired.
- To go by who signed the revoked hosts' labels, or by a largest shelf size in the catalog. A stolen key can write to the catalog, and honest keepers sign the labels of its hosts anew if those have seats.

Those were thought through, and not written. *Left to try:* keep such a file listed, and let a repair give the group's other files a new shelf without it. That changes how room is counted for every repair.

## Cost
Such junk stays listed while no unrevoked host of its group answers, or if all that answer keep it too.

## Tests
`TestATrueFileBeyondAnyShelfsEndIsNotStruckOut` and `TestNoFileIsTakenForPlantedWhileEveryKeeperIsTrusted` in `keeper`. Expected failure: `TestATrueFileBeyondAnyShelfsEndIsStruckOutIfAnUnrevokedHostHasLostIt`.
A second reader accepted the change to the expected failure, whose old form is the second test, and fails without the rule on trusted keepers. But that rule let the first test, and B701's, pass with their own fixes undone.
Both now remove a keeper and wait for the catalog, and fail again without those fixes.

## Attacked
In a rerun of the case on real processes nothing was struck out, and all seven files were read. A tester then ran the command while a new host was rebuilt into the group,
and two files were struck out: [B701](b701-an-unfinished-repair-had-true-files-struck-out.md), which is fixed.
Another tester ran the case on real processes with the first set of keepers, a revoked holder, and an unrevoked one whose shelf was cut short. Nothing was struck out, and the last three files were read.
In the code, a lost catalog cannot change that rule, since it goes by the signed set. A later set was not tried.

## Known issue
If `shelf_size` was once over 256 MiB and has been lowered, `purge --absent` may strike out a readable file that ends beyond 512 MiB of its shelves, if it needs revoked hosts and an unrevoked one has lost its slot.
It also takes a keeper that has been revoked, or any change of the keepers, the code or the deadline since `init`. The file is then `not_found`. Put the old setting back before you run that command, or try to `get` each file that it shows.
