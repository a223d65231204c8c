# B1418: files seemed to be acknowledged with a slot missing

Status: fixed.

## How it showed
A model that checked records of requests saw it in 23 of 21,763 acknowledgements, while one host's slots were being overwritten (P1). Some slots seemed to come seconds late, and others never.

## Cause
The checker's. A file that is stored again while one of its slots is damaged gets a second copy, which may lie in the same open group, on the same shelves.
The checker took a shelf to have a file only if all its slots of that file were sound. So it did not see the new copy until the old one had been mended.

## The check
On real processes, `holdfast inspect` read every disk straight after each acknowledgement.

| case | seemed to lack a slot |
|---|---|
| New files, by one client or three at once | 0 of 2,553 |
| Stored again just after a slot was overwritten, on just n hosts, by that checker's rule | 60 of 68. The five that were looked at each had a whole second copy |
| The same, counting any sound slot | 0 of 122 |

The original records were not at hand, so that this explains each of the 23 is inferred. The product was not changed.

## Tests
`TestADuplicateWhoseSlotsAreSecretlyLostIsStoredAgain` in `keeper/tests/store` covers the store.
