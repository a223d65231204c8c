# B1714: an altered client can pass its quota with stores that it does not finish

Status: open. Effect: requests.

## How it showed
A model that reviewed the known limits read it in the code (P62), and the test confirms it.

## Cause
Hosts keep what they have proved, but an uncommitted store is charged only at the seal. Until then only the allowance of 256 wasted groups at each keeper bounds it.

## Why it is open
To count every ticket that was given back until the seal would deny an honest operator near its quota its next try, when a host has failed. The keeper would have to ask the hosts what they kept. That was not built.

## Tests
`TestStoresThatAreNeverCommittedStayWithinAQuota` in `keeper` is expected to fail.

## Known issue
The excess is charged in the end, and the operator is then denied. Revoke one that does this.
