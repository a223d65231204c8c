# B1986: after a change of members, a keeper with an old or empty disk went by the old members

Status: fixed.

## How it showed
A model that tested the fix of B1669 found it on real processes (P10, P76). One member became three, and the first then restarted with an old or empty `data`. It founded a second catalog alone.
That replaced the true one, or had it counted as lost. An emptied keeper whose settings named only removed members never rejoined.

## Cause
That fix had made it needless to copy `keeper.toml`, and the set that overruled it lay only in `data`. And a founder went by the log's term alone, which a lone founding takes from the clock.

## Fix
Before a keeper runs with new members, it saves their set in the file `members`, beside its settings. A change needs a majority of the old members to have done so.
A disk that has come through a change of members now beats any that has not.

A folder that is put back whole from before the change has the old settings, as it always had. The runbook has it started with `--restored`, and now says to take `keeper.toml` from the network's folder.

## Cost
A keeper that cannot write that file waits until it can (B2070).

## Tests
`TestMembersChangeWithNoStepOnTheirMachines` in `e2e`, and `TestADiskFromBeforeAChangeOfMembersIsNeverTheBest` in `catalog/quorum`.
