# B889: a rush of joins fed itself

Status: fixed.

## How it showed
Of 40,000 hosts that started within 90 s on eight cores, at most 12,400 became good.

## Cause
A host asked one more keeper every 0.75 s, each of which called back. It tried again within two beats, and joined again if its first ping was four beats late.

## Fix
Each keeper has a beat, and slow tries back off to a quarter of the grace. [Costs at the target](../costs-at-the-target.md) has the options and figures.

## Tests
`TestSlowKeepersGetFewJoins` in `internal/host`.
