# B733: after a lost catalog, revoked hosts were never read again

Status: fixed.

## How it showed
A model that tested the operator's tools revoked four of a file's five hosts, at 2 of 5, and erased the keeper's data before other hosts had their slots. Step 3 of "A key is stolen" erases it too.
Every host ran and every slot was sound, but `get` exited 4 and nothing was rebuilt, in three runs of five. That breaks P11 and P35.

## Cause
A revoked host's calls were refused before they were read, so the new catalog never learnt its address. The other two runs probably passed because the hosts joined before the keeper had learnt the revocations again.
With the address known, two more gaps showed. A revoked host's shelves brought back no group unless they were in its trash, and its proofs helped to list no file unless that had been struck out.

## Fix
- A revoked host's join is still refused. But if the catalog lacks that host, the keeper first asks for its shelves at the address that it gave, within the usual limits on calls back, and records it as gone if it has any.
  A record that exists is never changed, or the thief of a host's key could lead readers away.
- Its shelves bring back a group that the catalog lacks, if a current keeper signed their labels.
- Its proofs count towards listing a file of lost history, until the admin has ended the wait, and after that only in a group that lists nothing. It takes k shelves, as ever, and nothing is recorded on one host's word.

## Cost
Keepers read one small request from a revoked key, and may call it back, as they would for any new key. Between a lost catalog and `end-wait`, k revoked hosts can add a file to a group, as they could before their revocation ([B731](b731-a-league-after-a-lost-catalog.md)).

A revoked host is still not told its public address. So one behind a router, or of the earlier version, needs `--advertise` or an upgrade to be found. To end the wait while such hosts are away has the risks of [B55](b55-the-admins-word.md).

## Tests
`TestRevokedHostsAreRebuiltFromAfterALostCatalog` and `TestAFileThatOnlyRevokedHostsHoldOutlivesARestore` fail without the fix. `TestARevokedKeyCannotChangeItsHostsAddress` guards the record. The model's case then passed in three runs of three.

## Attacked
By a model that wrote none of the fix, on real processes, at 2 of 5, with four or all five of a file's holders revoked. The catalog was erased or restored from a backup, and the hosts ran throughout or came back later.
Every file was read, and rebuilt so that it could be read without them. So it was with three members through the steps of "A key is stolen", and the key could then be revoked. The build before the fix denied every file in the one erased case that was run on both.
A revoked host with what a failed store had left brought back no group, and did not withhold `not_found`. No host that lies was run.

One case is left, and is the same without the fix: a restored catalog has the group but not the file, and the wait is ended before the revoked holders are asked. See [B795](b795-revoked-hosts-after-the-wait-is-ended.md).
