# B2301: one read-only disk kept every host of a `--count` from starting

Status: fixed.

## How it showed
A model that tested the admin's tools found it. One of seven hosts had a disk of its own, which went read-only. At the next start all seven were stopped.

## Cause
A host was not started unless its log could be written, and any failure to start but a missing disk ended the command.

## Fix
A host whose log cannot be opened logs with its parent. One that cannot be started is tried again, and the others run. The command still fails when none runs, unless one was only killed.

## Tests
`TestOneBadDiskStopsNoOtherHostOfACount` in `e2e`.
