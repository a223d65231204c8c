# B5721: a sound host's slots can be called suspect if the hosts that test it have very slow links

Status: open. Effect: requests.

## How it showed
On fake time, `TestRebuildsTakeTurnsAtASlowSourceThoughNoOtherHostStatesItsLink` failed in 3 runs of 205 once it excused only the slow survivor. The quick one's slot was `suspect`, though it had been proved.
In the two runs that logged it, `status` counted one disputed host. It has not been run on real processes.

## Cause
This is the lead of B5653, and is inferred. A test read's time limit goes by the link of the host that is read, and not by the reader's. So a very slow reader reports a quick host as failing. No fix was tried.

## Tests
`TestAQuickHostIsNotSuspectForTheSlownessOfThoseThatTestIt` in `internal/keeper/tests/repair` is an expected failure. Every other host is slow, and the slot was suspect within three minutes in 28 runs of 28.
The tests of repair from slow sources excuse either survivor's suspect slot, if it has been proved and a host is disputed. Once this is fixed they should excuse only a slow one's.

## Known issue
If hosts' links are too slow to make a test read within a grace, `stat` can call a sound host's slots `suspect`, and `status` count it as disputed. Raise `--down` on the slowest hosts.
