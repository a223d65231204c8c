# B2071: a keeper's backup from before a change of members can make a sound catalog count as lost

Status: limit.

## How it showed
A model that tested the fix of B1986 found it on real processes (P10, P17, P28, P316). One member became three. The first one's whole folder was then put back from before the change, and started without `--restored`, as a machine does that boots from a snapshot.
The other two were sound, but `catalog_lost` became true, and `ls NAME` exited 4 and asked for a resume. No wrong answer was seen.

It showed in 2 of 3 runs where only that keeper restarted, and in 4 of 4 where all did. With a snapshot from after the change it showed in 0 of 3.

## Cause
The file `members` goes back with the folder, so the keeper founds a catalog alone. Generations under the newer set were then begun in it, in two ways.
- The keeper heard of that set from a host, and began one 7 ms later, before it had stopped.
- The other keepers had no quorum yet, so they connected to its etcd, and began one there. This showed on real processes once the first was mended.

Hosts took those generations for the latest, so the true catalog seemed to have gone back.

## Fix
A keeper begins no generation under a set whose members are not its own. Keepers name their members in the handshake of etcd's client port, and one that knows of a change hangs up on a member that names others.

## Cost
A keeper that has missed a second change learns of it by asking the members, and no longer from their catalog.

## What is left
A host that has missed the change cannot tell that the keeper is old, and takes its mark. The true catalog then counts as lost. A model that tested the fix saw that in six runs of six.
To ignore a mark from before the last change, while the witnesses vouch for the catalog, was tried. It passed the test below. But where the old keeper had been given new hosts and `end-wait`, its file was then denied in two runs of three.
To send hosts no mark or tally with a heartbeat until enough witnesses have answered was tried too. It passed the test, but once the stale host had a shelf, the catalog was still lost in three runs of five.
By reading, labels and seals carry marks as well. To hold those back would stop repair whenever the witnesses are short, so it was not kept.
Copy `keeper.toml` again before you start such a folder.

## Tests
`TestOneFolderFromBeforeAChangeOfMembersLosesNoCatalog` in `e2e`, and `TestAKeeperDoesNotUseTheCatalogOfOtherMembers` in `catalog/quorum`.
Expected failure: `TestAnOldFolderThatMeetsOneStaleHostLosesNoCatalog` in `internal/keeper/tests/witnesses`.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. It holds.

The true keepers are shown a mark that they do not know, signed under the old members, by a host that has missed the change.
- In world A the old folder ran for a minute, and took no store.
- In world B it went on, after that host had last heard from it. It was given new hosts and `end-wait`, and acknowledged a file. It and those hosts are now off.

The host has the same mark in both, since what sets B apart came later. The witnesses know of neither. So the true keepers must count a loss in both, or deny that file in B, as the first attempt did.
Nor can the old keeper hold its mark back. It and that host see just what they would after a plain restart with the other hosts gone, where it must repair, and every label carries a mark. That was the second attempt.
Only a label that says whether its catalog was believed would narrow this, and B would still be the same, since the admin's word came later.
