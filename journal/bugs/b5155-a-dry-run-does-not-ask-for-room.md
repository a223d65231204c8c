# B5155: `put --dry-run` says "would store" of a file that the quota or the allowance will refuse

Status: fixed.

## How it showed
A model that acted as an operator saw it with the allowance, and the fix of [B5029](b5029-a-dry-run-was-not-the-plan.md) left it. With a quota of 500 kB, the dry run of a file of 600 kB succeeds, and the real run is `denied`.

## Cause
The keepers judge room when they are offered an encoded file, and a dry run offers none.

## What was tried
[A dry run that adds up its files' costs](../unmerged/b5155-attempt.patch) against the operator's usage. It refused runs that fit easily, and was taken out: see [B5382](b5382-a-dry-run-refused-what-fits.md).

## Fix
A dry run now goes through all of a real run's code: it encodes each file, and builds the packs, the nodes and the versions. Only the offer is replaced (`upload/rehearsal.go`).
That looks the file up, and if the swarm has no copy with all its slots and a whole term left, charges it to what `usage` showed, by the keepers' own rule. The answer to `usage` gains what removals have taken beyond the quota.

## What it costs
A dry run needs a keeper, encodes each new file, and looks each up if there is a quota. It keeps the nodes that it would have stored in memory, at about 200 bytes a row.

It foretells a run that begins at once. Where `put --name` cuts its versions depends on timing, so two real runs can differ by some versions' padding, and a dry run differs from them as much.
It still reads no pipe, and does not ask whether the hosts have room: that is `busy`, and no refusal.

## Tests
`TestADryRunForetellsARefusalByTheQuota` and `TestADryRunPassesARenamingThatFits` in `internal/keeper/tests/names`, and `TestADryRunForetellsARefusalByTheAllowance` in `internal/keeper/tests/terms`.
