# B1601: with over about 10,000 operators, a lost catalog forgets the quotas of those that have stored least

Status: partly fixed. Effect: requests.

## How it showed
The drill found it, once its excuse for this was taken back: a store over quota was taken after every keeper had lost its disk (P62).

## Cause
What each operator has used is only in the catalog. A shelf does not say who stored its files, so a recovery cannot count them again.

## Fix
The [witnesses](../witnesses-of-each-write.md) keep a copy of each operator's count and quota, signed by a keeper. A lost catalog takes the highest count, and the latest quota, that any host shows.
All counts are 150 KB at 3,000 operators, so they are cut into 64 pages, and a store's mark carries only those that have changed. A change of quota is [saved before it is confirmed](b2041-a-quota-was-confirmed-too-soon.md).

To name the operator in each row of a packing list was considered. Files of open groups would still go free, and readers would learn who stored what.

## Cost
A witness checks one more signature for each batch of stores. The file that it syncs grows by about 50 bytes for each operator. Witnesses see how much each key has stored.
A page holds 200 operators, so beyond about 10,000 in all the smallest users are left out.

## Tests
`TestAQuotaOutlastsTheCatalog` in `internal/keeper/tests/recovery`. The drill's excuse for this bug, and its option `--known`, are gone.

## What is left
A model that wrote none of the fix reopened this. An operator that its page leaves out loses its count, and any quota that was set later than its key (P62).
Pages without a limit were tried, and passed the test. But with its page padded to as many as 50,000 lines, the witnesses saved no mark, which would stop all stores.
A line has up to 66 bytes, and a ping 2 MB. Pages would need calls and files of their own.
Expected failure: `TestTheQuotasOfVeryManyOperatorsOutlastTheCatalog` in `internal/keeper/tests/recovery`.

## The argument for a limit
A model that did not write this argument tried to break it, by reading. Some bound must exist, but 10,000 is not forced: at 66 bytes a line, 2 MB holds about 30,000. So the bug stays open.

The counts can outlive the keepers only on other machines, and what one ping carries has a bound. Pages without one stopped all stores, as above.
More would need a store of its own on the witnesses, with its own calls and files, which is a new feature. The bound is over three times the 3,000 operators that the design is for, and it is the smallest users that are left out.
