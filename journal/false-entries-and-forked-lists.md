# False entries, and lists that fork

Two ways to break a promise that no drill had tried.

## A buried content ID
Entries under one content ID are told apart by root, so that a false one blocks no store. But a look-up named them all. With some
11,000 its answer was over the size limit, and the true file could not be fetched, nor any other in the same batch.

| option | why not, or what it gave |
|---|---|
| a few entries for each content ID | whoever comes first blocks the true store |
| a few for each operator | not built. The shelves do not know who stored what, so it needs a new record in etcd, and salvage enters files that no commit has counted |
| **pages, oldest first** | chosen. It refuses nobody and records nothing |

A group's ID now ends with the second in which it was made. That gives an order that every keeper shares and that outlives the
catalog, and the next page is named by a place in that order. A reader gives each location of a page a turn before it asks for the next.

An ordinary look-up costs what it did: 2.1 to 2.3 µs a file before and after, for the handler and its encoding, with one host to a
group. A file behind 11,000 *older* false entries took 9.9 s to fetch from the client's fake keeper, on loopback. That delay is
not defended, and would be minutes on real links.

## Lists of revocations that differ
A node kept the longest signed list. If the keepers went back to an old disk and the admin then signed another, as long or
longer, a host that returned with the first was obeyed by its own keeper until that restarted. No other host heard of it. Our
first patch had sent the catalog's list beside the longest, which helped only when the returning list was the longer.

Now hosts, keepers and the catalog hold the same thing, `identity.Revoked`: every list that adds a key to the longer ones. They
merge it in one function. So two admins at once are no longer a conflict, and `status` has nothing to warn of. Only the admin
can make a list, so a lying host can replay them and no more.

The test of a long list showed a second bug. The lists travel in pings, which had room for 64 KiB, so a host never heard of one
with 3,000 keys.
