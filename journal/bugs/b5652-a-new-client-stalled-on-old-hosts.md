# B5652: a client of 0.2.0 could not make a relayed store through hosts of 9bc13c75

Status: fixed.

## How it showed
A model that tested upgrades found it on real processes (P75, P298, P522). With 24 old hosts a new `put` exited 5 at its timeout, two times of two. With eight old ones it failed once, and once took 35 s for 3. No release had it.

## Cause
A host's reports of an assembly have no length on the wire. The wider window made them 21 bytes, where they had been 13, on the same path and under the same protocol. So a new client waited for the rest of an old host's first report.

## Fix
The call is now `/v2/assemble`. A host of the other kind refuses at once, and is sent its slot directly. The model that found the bug wrote the fix, and saw both directions store.

## Cost
Between programs of the two releases nothing is relayed, so the client sends nearly four times the file.

## Tests
`TestReportsOfAnotherSizeHaveAnotherPath` in `internal/api`. No test in CI runs the programs of the two releases side by side in a relayed store. That was run by hand, and stores of 4 and 12 MB then passed.
