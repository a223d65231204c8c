# B1984: on Windows, a keeper whose etcd has failed exits

Status: open. Effect: requests. Not reproduced.

## How it showed
A model that compared the documents with the promises read it in the runbook (P9). No Windows machine was at hand.

## Cause
A failed etcd keeps its files locked, so only a new process can go on. Elsewhere the keeper replaces itself by `exec` (`cli/keeper.go`), which Windows lacks.

## What was tried
[A patch](../unmerged/b1984-attempt.patch) runs the keeper there as the child of a small supervisor. We forced it on under Linux: a keeper whose writes had failed was replaced and took a store, and it ended when its supervisor was killed.
It is not merged, since it changes every start of a keeper on Windows, where it has never run.

## It is no limit
The patch shows that a fix exists. What is missing is a Windows machine on which to run it. A keeper could also start its successor and exit, but that one would escape a service manager, which would start a second.

## Known issue
On Windows, run a keeper under a service manager that restarts it.
