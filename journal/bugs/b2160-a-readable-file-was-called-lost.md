# B2160: `stat` said `lost` of a wrongly encoded file that `get` returns

Status: fixed.

## How it showed
A model that compared the documents with the promises noted it under [B840](b840-unchecked-encodings.md) (P25, P139). It takes an altered client, whose copy is listed even if its commit is refused.

## Cause
`stat` treated a copy with the right bytes and a wrong root as it does one with other bytes.

## Fix
If no copy is genuine, `stat` reports on one that gave the content. That is `repairing` at best, with `genuine` false, and the command says to store the file again. `verify` still fails it.

## Tests
`TestAFileThatCanBeReadFromAWronglyEncodedCopyIsNotCalledLost` in `internal/keeper/tests/store`.
