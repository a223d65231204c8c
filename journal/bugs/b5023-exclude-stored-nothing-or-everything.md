# B5023: `--exclude` stored nothing, or left nothing out, with exit 0

Status: fixed.

## How it showed
Three models found it, one by reading and two as operators. `put --exclude 'cache/**' /var/cache/node` stored no file and exited 0. `'*.{pass,token}'` and `'[[:digit:]]*.log'` were taken and matched nothing, so those files were published. A mirror of an empty folder into a new one exited 0.

## Cause
A pattern was matched against the path as it was typed, and an argument that matched was dropped in silence. Go's `path.Match` takes other tools' syntax for plain text. A mirror refused an empty source only if it would remove rows.

## Fix
Patterns match only below the source, and other tools' syntax is refused. An argument that a pattern names, or leaves nothing of, fails with exit 2. So does a mirror with no file to store.

That alone would have published what `--exclude node/config node` or an absolute pattern had left out until now. So a path that a pattern would match only with the folders above the source fails with exit 2, and the error gives the pattern to write.
A folder's own name counts as the argument, since `put --exclude config/ node/*` must not store `node/config`. But `--exclude '.*' ~/.bitcoin` stores the folder: a wildcard cannot be meant for the only argument.

## What it costs
A job whose folder at times has only excluded files now exits 2 then.

P550 began: "`--exclude` matches the end of a path at any depth". It now begins: "`--exclude` matches the end of a path below the source, at any depth", and gains: "A pattern that is not understood, or leaves out a named source or all of its files, is exit 2."

## Tests
`exclude_test.go` in `internal/app/bulk`, and `TestAMirrorOfAnEmptySourceMakesNoName`.
