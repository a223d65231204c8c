# B5382: `put --dry-run` refused runs that fit easily

Status: fixed.

## How it showed
A model that tested the attempt at [B5155](b5155-a-dry-run-does-not-ask-for-room.md) renamed a folder of 60 files of 100 KiB, with 3 MB of its quota left. The mirror's dry run exited 6, and the real run cost 77 kB (P584).
So it was with the same folder under a second name, with equal small files, and with `--keep` run again at once.

## Cause
The dry run charged each small file that was not under its own key already, and each temporary file. A pack that the network has is free, and only the keepers know whether they will take an earlier temporary copy.

## Fix
The attempt is taken out, and B5155 is open again. To be exact, a dry run would have to build the real run's packs and ask the keepers about each.

## Tests
`TestADryRunPassesARenamingThatFits` in `internal/keeper/tests/names`.
