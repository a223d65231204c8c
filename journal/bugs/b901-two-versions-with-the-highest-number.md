# B901: without the catalog, a name's highest version cannot be told from one that was never committed

Status: limit.

## How it showed
By argument. Hosts keep a version whose writer or keeper failed between the proofs and the commit, and the next writer uses the same number.
The head, or any later version, says which was committed. With no keeper or after a lost catalog, nothing says so for the highest number.

## What happens
- If both are found, `NAME@N` is `unavailable`, and the error gives each as `NAME@N.ROOT`, which can be read.
- `name resume` goes on with the changes of both, so no acknowledged path is left out (`TestAResumeKeepsTheKeysOfBothRivalsForTheHighestNumber`).
  A key that both changed may get the change that was not acknowledged.
- If only the uncommitted one can be read, it is taken for version N.

## Why it stays
A keeper's word that it has committed would have to reach the hosts after the commit and before the acknowledgement. That is a second round of syncs for every version.
