# B250: in an open network, files that only a revoked keeper signed for are not repaired, so they are lost as their hosts leave

Status: partly fixed. Effect: loss.

## Where it stands
A revoked keeper's label on an [invited host](../placing-invited-hosts.md) now counts as a removed keeper's does (`groups/describe.go`). An honest host refuses a revoked key, so it had the label before.
Files that k such hosts prove are listed and repaired (`TestAFileThatOnlyARevokedKeySignedForIsRepairedIfItsHostsAreInvited`).

It remains for guests, and so for an open network of them. A guest may be the thief's own host, and to believe its label would let a revoked key fill the swarm with junk: see "What was tried".

Those files can now all be read. The catalog records only 8,192 for each host, and a reader that was told `catalog_lost` did not ask the hosts for the rest.
While a host has shown more than that after a lost catalog, a keeper that misses no longer says that it knows all (`mayLackForgottenFiles` in `keeper/lookup`), and the reader then asks the hosts, as with no keeper.
That costs a sweep for each miss meanwhile, which any host can bring about. To sweep after every `catalog_lost` would cost that for good. `stat` still does not know of such a file.
The test is `TestFilesUnderARevokedLabelAreReadThoughTheCatalogHasNoRoomForThem` in `keeper/tests/keys`. It has not been run on real processes.

### Why no fix is possible for guests
A model that did not write this argument tried to break it, by reading. It holds for guests. The bug stays open, since files can be lost.

The catalog has been lost, the key K is revoked, and no running node remembers the group or its hosts. Then n guests show shelves that only K has labelled and sealed.

- In world A they are honest, and an operator stored the file before K was stolen.
- In world B they are the thief's free keys. It made the shelves after the revocation, from bytes of its choice, and gave the labels whatever marks and dates it liked.

Every byte that a keeper can ask for, in A, was made by K, by those hosts' own keys, or from the file by a public function. The thief has all three, so in B it can show the very same bytes, pass the same proofs, and stay as long.
No witness, invited host or admin's folder differs, or the group would be remembered. So whatever rule repairs the file in A repairs the junk in B, as often as the thief likes, and P62 and P72 would mean nothing: a revoked key could still store.
A budget for such repairs goes to the thief first, as [the second attempt](#what-was-tried) showed. A price, such as a week of proofs before any repair, is one that the thief pays once for a shelf that others then keep for ever.

The worlds differ only if a shelf carries something that the thief cannot make: the operator's signature on what it stored. That is a new format, and would not help the shelves that exist.

**Files that have names** do differ, since an operator has signed each version, and its listing leads to them. To repair those would be a new feature, so it was not built:
- No keeper reads a listing. A version is opaque to it, and holds only the latest changes and the ID of a tree whose nodes are stored files, which may be under the same revoked labels. Keepers would need a crawler of every version of every name,
  with bounds for hostile trees, and a record in the catalog of how far it has come and which IDs it has found.
- A row names a content ID, and no root or place. So the keeper would have to download each such file to tell it from the thief's junk under the same ID.
- Nothing checks that a row's file was ever stored or charged. An operator in league with the thief could list junk, so keepers would also have to charge what they adopt.

That would mend only files with names. The operator has the same remedy today: fetch the files, which can all be read, and store them again.

The sections below tell what came before these changes.

## How it showed
Found by a model that tested recovery and the trash, and wrote none of that code. On real processes, five of nine hosts were off while the admin took the runbook's steps for a stolen key: remove it, erase the catalog,
`end-wait`, and revoke it. The hosts then came back. In two runs, four files and one of twelve could never be read again, with all their slots on running hosts. Without the revocation all were whole.
With every host of the files away, six of twelve were `not_found` after their return.

## Cause
`revoke` waited only for shelves that had seats, and for groups that were short. A lost catalog has neither for a group whose hosts are away. And a shelf with a revoked label was passed over altogether.

## Fix
- `revoke` refuses while a host that the lost catalog's tally names is unheard, or a host keeps a slot from lost history of a group that has no listed file (`report/revocable.go`).
- The catalog keeps the names of those hosts until each is heard or revoked (`Forgotten` in `catalog/generation.go`). At first only the wait's tally had them, and a restart of all keepers, or a keeper's removal, replaced that.
- What a host keeps under a revoked label is recorded as unlisted. So it is read, never denied, spared by `purge`, and named by `status`.

## What is left
The catalog may have no sign of those hosts: a tally names at most some hundreds, one that the removed key signed does not count, and a second loss of the catalog after `end-wait` forgets them.
Their shelves then have the same bytes as shelves that a thief labels after the revocation. To list the one is to let the thief fill the swarm for ever, with free hosts' keys and no quota.

## What was tried
We let a revoked label count as a removed keeper's does. The expected failure then passed. But two hosts with 20 junk files under a revoked label had all 20 listed, and 40 shelves rebuilt on honest hosts, in three runs of three.
Without the change none was. A revocation would then end none of the key's powers, so it was not kept. A limit on the bytes would be used up by the thief first.
Only somebody who knows the files can tell the two cases apart, and that is the operator who stores them again.

We later built that limit: each keeper believed guests' revoked labels for a fixed number of groups ([the patch](../unmerged/b250-attempt.patch)). With no thief the file was listed in three runs of three.
But one host used the allowance up with empty shelves, and the file was then not listed, in three of three. An allowance large enough for a real loss would also let a revoked key add that many groups at each restart. It was not kept.

The admin can tell the two cases apart, if it knows the hosts. Once it has invited k of them, their files are listed and repaired, and the network may stay open (`TestAFileThatOnlyARevokedKeySignedForIsRepairedOnceTheAdminInvitesItsHosts`).

## Cost
A host that is gone for good must be revoked before the key can be, if the catalog was lost, however long ago, and the same goes for striking out junk with vacant seats ([B253](b253-vacant-seats-counted-as-empty.md)). A stolen key can add names to that list, which erasing the catalog clears.
The generation's record has a new field, of up to 35 KiB, which a keeper of an earlier version drops when it writes that record.
A host with the last slots of a file that is truly lost must be revoked too, unless that is stored again.
A revoked key keeps the power to have unlisted files recorded, and junk that it left on honest hosts stays beyond `purge`, as it was before the revocation.

## Tests
`TestAKeyIsNotRevokedWhileALostCatalogHasSignsOfHostsThatAreAway` and `TestHostsThatALostCatalogAwaitsAreRememberedUntilTheyAreHeard` in `keeper/tests/keys`. `TestAFileThatOnlyARevokedKeySignedForIsReadAndWarnedOf` has the expected failure.
A second model checked the tests that now lose the catalog twice. That of a file that was struck out still fails if such a file is never listed again.

## Attacked
By a model that wrote none of the fix, on real processes. Hosts with revoked labels were killed again and again as they showed their shelves. The files were read in the end, but the keeper panicked: [B282](b282-a-panic-under-a-revoked-label.md).
With 34,000 small files on four hosts, 14 of a sample of 40 were `not_found` after the hosts' return, since only 8,192 are recorded for a host. That is not fixed: any stranger could use more room, or a refusal to deny, as well.
The list of hosts was run by its author, and then by another model, on real processes with three members and five of nine hosts away. The catalog was erased or restored from a backup, the word given, a member removed,
and all keepers killed and started again, once with `--restored`. `revoke` refused throughout, and `purge --absent` named the five and struck out nothing. `revoke` passed within ten seconds of their return, and every file was whole.
When they stayed away, revoking them and `purge --absent` let it pass, so the steps were never blocked for good. In these runs its refusal spoke of a short group and named no host: only `purge --absent` did.
With one member of the three on 3a3fd73 the list was lost, as "Cost" says. `purge --absent` then struck out acknowledged files and `revoke` passed while the hosts were away, in two runs of two. In one of them two files were still in no list after their return. Upgrade every keeper before these steps.

## Known issue
In an open network, if a keeper's key is revoked after a lost catalog, while hosts that the keepers know nothing of are away, files that only that key signed for are not repaired when those hosts return, unless k of them are invited.
They can be read, and `status` counts up to 8,192 on each host and names some: fetch them and store them again. If you know those hosts, `holdfast invitation hosts` has all their files repaired. Bring every host back before you revoke a keeper's key.
