# B5180: with a stolen keeper's key, a small temporary file could pass the keepers' checks as a permanent one

Status: fixed.

## How it showed
A model that reviewed the open bugs found it by reading, and a test confirmed the proof. No run has put a false list into a catalog.

## Cause
A challenge names only offsets. A slot of one cell has the same proof whether or not its entry has a term, so a host says which of the slots are temporary (`Answer.Temporary`, in `host/prove.go`). It said that only to operators.
So if a false packing list named the permanent entry at a temporary twin's place, honest keepers counted that slot as `held`, though its host would give it up on a keeper's order.

## Fix
Hosts tell keepers too. A keeper takes that as the host's admission that it lacks the permanent slot, in every form of proof (`proofsIn` in `keeper/audit/challenge`). It is no lie, and bans nobody.
A liar gains nothing, since it could already admit a loss with an empty proof. A sum was never open to this: a host sums a slot only if its own entry is the one that was tagged.

## Cost
Up to five bytes in an answer for each temporary slot of a shelf under 4 GiB. A host of an earlier version does not tell keepers, so its twins pass until it is upgraded.

## Tests
`TestATemporarySlotAnswersNoKeepersChallengeOfItsPermanentTwin` in `internal/keeper/tests/terms` puts the keepers' own challenges to a real host.
