# Many false entries under one content ID, and revocation lists that diverge

- **Problem.** Thousands of false entries could make a true file impossible to look up. Separately, two different lists of revoked keys
  could each be taken for the newest.
- **Options.** Limit the entries for each ID or each operator, or answer in pages. Keep the longest list, or merge the lists.
- **Choice.** Look-ups come in pages, oldest first. Every node keeps and merges all lists that add a key.
- **Figure.** A file behind 11,000 false entries could not be fetched, and now takes 9.9 s. An ordinary look-up costs what it did.

Both were ways to break a promise that no drill had tried.

## False entries that hide a true file
Entries under one content ID are told apart by root, so that a false one blocks no store. But a look-up named them all. With some
11,000 its answer was over the size limit, and the true file could not be fetched, nor any other in the same batch.

| option | why not, or what it gave |
|---|---|
| a few entries for each content ID | whoever comes first blocks the true store |
| a few for each operator | not built. The shelves do not know who stored what, so it needs a new record in etcd, and recovery from the shelves enters files that no commit has counted |
| **pages, oldest first** | chosen. It refuses nobody and records nothing |

A group's ID now ends with the second in which it was made. That gives an order that every keeper shares and that outlives the
catalog, and the next page is named by a place in that order. A reader tries each location of a page before it asks for the next.

An ordinary look-up costs what it did: 2.1 to 2.3 µs a file before and after, for the handler and its encoding, with one host to a
group. A file behind 11,000 *older* false entries took 9.9 s to fetch from the client's fake keeper, on loopback. That would
be minutes on real links, so a keeper now [finds the true root and names it](bugs/b25-read-failed-with-k-good-hosts.md).

## Lists of revocations that differ
A node kept the longest signed list. If the keepers went back to an old disk and the admin then signed another, as long or longer, a host
that returned with the first list had it enforced only by its own keeper, and only until that keeper restarted. No other host heard of it.
Our first patch had sent the catalog's list beside the longest, which helped only when the returning list was the longer.

Now hosts, keepers and the catalog hold the same thing, `identity.Revoked`: every list that adds a key to the longer ones. They
merge it in one function. So two admins at once are no longer a conflict, and `status` has nothing to warn of. Only the admin
can make a list, so a lying host can replay them and no more.

The test of a long list showed a second bug. The lists travel in pings, which had room for 64 KiB, so a host never heard of one
with 3,000 keys.
