# B697: `put -` stored the config if standard input was redirected from it

Status: fixed.

## How it showed
A model that tested [B550](b550-put-followed-a-link-in-place-of-the-named-folder.md)'s fix ran `holdfast put - <operator.toml`, and the config was stored, with the operator's key in it. The operators' guide says that the config in use is not stored.

## Cause
Only files with a path were compared with the config and the list.

## Fix
Standard input is compared too, if it is a regular file. `put` then stores nothing for it, and exits 2.

## Cost
A script that stored its config or its open list this way now fails. What comes through a pipe cannot be recognised, and is stored as before.

## Tests
`TestTheConfigIsNotStoredFromStandardInput`, in `internal/app/bulk`. With real processes the same command now exits 2, and another file is still stored from standard input.

## Attacked
By a model that wrote none of the fix, on real processes. The config, a hard and a symbolic link to it, its `.roots` file and the list were all refused as standard input. As `/dev/stdin` or `/dev/fd/3` the config was skipped.
A copy of it, other files and `/dev/null` were stored. No fault was found.
