# B630: `purge --absent` struck out readable files after the shelf size had been lowered

Status: fixed.

## How it showed
Noted as a cost of [B89](b89-false-records-outlast-a-key.md)'s fix, and run by a model that tested that fix. On real processes, a network made with `--shelf-size 1GiB` had seven files of 90 MiB in one group.
The setting was taken out of `keeper.toml`, and the group's hosts were revoked and kept running. All seven were read. `purge --absent --yes` then struck out the two that end beyond 512 MiB,
and they were `not_found` (P11, P16). With the setting left alone, or with 3a3fd73, nothing was struck out.

## Cause
A revoked host's proof did not count for a file beyond the end of any shelf, and that end follows the present setting.

## Fix
Keepers no longer guess that a file was planted. `purge --absent` names the files that lie beyond the end of any shelf and stay listed only by revoked hosts' proofs.
It strikes one out only if the admin names it with `--junk`, which the signed order repeats (`trash/absent.go`).

## What was tried
- Release 0f04413 narrowed the guess: an unrevoked holder had to lack the file, and the admin had to have shut a keeper out, or signed a later set. But a holder may have lost its slot of a true file.
  The catalog and the shelves then show just what they would for junk, since nothing that the admin signs says how large shelves once were.
- To spare any file whose slots decode to its content ID. The junk in B89's test is a well-formed file, which its hosts prove and serve, so that would spare it too, and its group would stay unrepaired.
- To go by who signed the revoked hosts' labels, or by a largest shelf size in the catalog. A stolen key can write to the catalog, and honest keepers sign the labels of its hosts anew if those have seats.

The last two were thought through, and not written.

## Cost
Such junk stays listed, and holds up its group's repair, until the admin names it.

## Tests
`TestATrueFileBeyondAnyShelfsEndIsNotStruckOut` and `TestJunkThatOnlyRevokedHostsKeepBeyondAnyShelfsEndIsStruckOut` in `internal/keeper/tests/keys`.

## Attacked
These runs were of the narrower guess.
In a rerun of the case on real processes nothing was struck out, and all seven files were read. A model then ran the command while a new host was rebuilt into the group,
and two files were struck out: [B701](b701-an-unfinished-repair-had-true-files-struck-out.md), which is fixed.
Another model ran the case on real processes with the first set of keepers, a revoked holder, and an unrevoked one whose shelf was cut short. Nothing was struck out, and the last three files were read.
In the code, a lost catalog cannot change that rule, since it goes by the signed set. A later set was not tried.
