# B1662: a store waits 30 seconds if a host goes silent just before its first proof

Status: no bug.

## How it showed
`drill links` saw it in one store of 94. [The journal](../stores-pass-over-silent-hosts.md#what-is-left) has the trace, and four cures that were weighed.

## Why it is no bug
A fault may cost time (P9), and P123 asks that one silent host fails no store and slows few. The wait could be shorter, so it is no limit either.

A second model suspected that a store with no deadline would fail, since its patience is half a minute too (P198). It does not: on fake time it was acknowledged after 30.07 s.

## Tests
`TestAHostThatGoesSilentBeforeItsFirstProofFailsNoStore` in `internal/keeper/tests/store`.
