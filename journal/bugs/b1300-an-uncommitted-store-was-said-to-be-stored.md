# B1300: an error said that a keeper had called a file stored, when none had been asked

Status: fixed.

## How it showed
A store that a host had spoiled ended with "keeper X says that the file is stored, but host Y did not prove it". That points at a keeper which had done nothing wrong.

## Cause
A client challenges some hosts before it asks for the commit. A failure there shared its message with a failure after the commit.

## Fix
It now says "host Y did not prove its slot", and names the keeper only if that had called the file stored (`client/upload/confirm.go`).

## Tests
`TestAStoreThatWasNeverCommittedDoesNotSayThatAKeeperCalledItStored`, in `internal/keeper/tests/store`.
