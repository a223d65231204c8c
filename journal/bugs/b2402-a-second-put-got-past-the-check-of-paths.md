# B2402: a second `put --name --remove` of two folders gave a path to the file that had been refused it

Status: fixed.

## How it showed
A model that tested names suspected it, and we saw it on real processes. With `a/x` and `b/x`, the first run removed `a/x` and refused `b/x`.
The same command then exited 0, and `a/x` was only in an earlier version, of which nothing told.

## Cause
The check compares the files of one run, and the first run had deleted one of the two.

## Fix
In a name, a file whose path another file of the run was refused is stored but not removed, and `put` says so. A list needs no such rule, as its restore names both (P20).

## Test
`TestASecondPutDoesNotGiveANamesPathToTheFileThatWasRefusedIt` in `e2e`.
