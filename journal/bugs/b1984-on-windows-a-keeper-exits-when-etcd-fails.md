# B1984: on Windows, a keeper whose etcd has failed exits

Status: open. Effect: requests. Not reproduced.

## How it showed
A model that compared the documents with the promises read it in the runbook (P9). No Windows machine was at hand.

## Cause
A failed etcd keeps its files locked, so only a new process can go on. Elsewhere the keeper replaces itself by `exec` (`cli/keeper.go`), which Windows lacks.
A fix would run the keeper there as the child of a small supervisor. It was not built, since none of it could be run.

## Known issue
On Windows, run a keeper under a service manager that restarts it.
