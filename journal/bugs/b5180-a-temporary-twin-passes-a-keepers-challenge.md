# B5180: with a stolen keeper's key, a small temporary file can pass the keepers' checks as a permanent one

Status: open. Effect: misleading.

## How it showed
A model that reviewed the open bugs found it by reading. The test below confirms the proof, and no run has put a false list before a keeper.

## Cause
A challenge names only offsets. A slot of one cell has the same proof whether or not its entry has a term, so a host says which of the slots are temporary (`Answer.Temporary`, in `host/prove.go`). It says that only to operators.
So if a false packing list names the permanent entry at a temporary twin's place, honest keepers count that slot as `held`, though its host will give it up on a keeper's order.

Hosts should tell keepers too, and keepers should count such a slot as missing. That has not been tried.

## Tests
Expected failure: `TestATemporarySlotAnswersNoKeepersChallengeOfItsPermanentTwin` in `internal/keeper/tests/terms`.

## Known issue
Only `stat` and `status` can be misled, and only of the smallest files. `holdfast verify` asks the hosts itself, and tells the two apart.
