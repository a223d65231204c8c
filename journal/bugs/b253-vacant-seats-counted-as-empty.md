# B253: after a lost catalog, `purge --absent` struck out files whose hosts were only off

Status: fixed.

## How it showed
Found by a model that tested recovery and the trash, and wrote none of that code. On real processes, three keepers lost their catalog while five of nine hosts were off. After `end-wait`, which counted those five as unheard,
`purge --absent` struck out 16 of 23 acknowledged files and named no host, and `slots_lost` fell to 0. They were listed again when the hosts came back. With the catalog kept, none was struck out.

## Cause
A file was to stay listed if silent hosts might have k slots. But in a lost catalog the seat of a host that is off is vacant, and so nobody was silent.

## Fix
A vacant seat counts as silent while any host that the lost catalog's tally names has been neither heard nor revoked, and the command names those hosts (`Forgotten` in `view/word.go`).
Where the keepers have no such tally they know of no silent host, as with `end-wait` itself ([B55](b55-the-admins-word.md)). The file is then struck out, and listed again when its hosts return.

## Cost
After a lost catalog, hosts that are gone for good must be revoked before junk with vacant seats can be struck out.

## Tests
`TestAFileIsNotStruckOutWhileHostsOfALostCatalogAreAway` in `keeper/tests/keys`.

## Attacked
By a model that wrote none of the fix, on real processes. After a lost catalog the three dead hosts of a file were named, and it stayed listed until they were revoked. Hosts that have only trash are in no tally, so it was then struck out: [B281](b281-struck-out-and-in-the-trash.md).
