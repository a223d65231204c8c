# B949: a file of over 4 GiB that changed during `put` was acknowledged as a mix of its states

Status: fixed.

## How it showed
By a model's argument, from [B948](b948-a-file-that-changed-between-its-parts.md). It takes a change that keeps the file's size and time.

## Cause
Only a file of up to 4 GiB was hashed as a whole. Of a larger one, just the reads of each part were compared.

## Fix
Every file in parts is hashed as a whole, which costs a larger one one more read. That comes after the parts, so a file that is over the quota is still refused at once (P121).
It comes first only where the swarm may have the file in one piece. Cutting that case would be simpler, but would charge again for what 0f04413 stored, against P110.

## Tests
`TestAMixOfAFilesStatesIsNotAcknowledged` in `e2e` takes the same path with a small file. No test stores over 4 GiB.
