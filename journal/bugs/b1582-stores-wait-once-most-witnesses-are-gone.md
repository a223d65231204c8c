# B1582: if over half of the oldest hosts go at once, stores wait for them or for the admin

Status: open. Effect: requests.

## How it showed
It is the cost of the [witnesses](../witnesses-of-each-write.md). P28 promises stores once n hosts have joined.

## Cause
A file that no witness hears of would be denied by a backup of the catalog, or by keepers that have replaced these. So P16 and P28 cannot both hold, and P16 wins.

## Tests
`TestNothingIsAcknowledgedWithoutTheWitnesses` in `internal/keeper` has the expected failure.

## Known issue
If over half of the witnesses go at once, stores are `unavailable` though n other hosts run. Bring the hosts back, or run `holdfast end-wait --yes`.
