# B895: with no keeper, a reader misses hosts that have moved or only just joined

Status: open. Effect: requests.

## How it showed
By argument, while designing [reads without keepers](../reads-without-keepers.md). In each case the read ends in `unavailable`, and only if fewer than k of the file's hosts are left without the missed ones.

## Why these stay
- **A new address.** Only a keeper, which has called the host back, may put an address on the roster. If hosts could announce their own, free keys
  could make every reader dial any number of addresses of their choice. A host that goes by a DNS name is followed. The user can give any other with `--host`.
- **A new host.** The roster is cut afresh once in 5 ms for each host: every 10 s among 2,000, and every 200 s among 40,000. A host that joined
  less than that, and a beat, before the last keeper stopped is on no page. The interval is what bounds the keepers' cost in a flood of joins.
- **A slow host.** A reader cannot tell it from the thousands that are dead, and gives each 10 s. With `--timeout` it asks again, and gives them half as long as it has searched so far.
- **A stolen keeper's key** that is still in the set can give hosts false pages. Each host keeps the honest keeper's page for a day, and an honest keeper that runs restores it within a beat.
  If none runs for a day, the thief can hide hosts from readers. It cannot make them take wrong bytes.
- **No address at all.** A reader whose config names no host that still runs must be given one.

## Tests
`TestAReaderWithNoKeeperFindsHostsThatHaveMoved` in `internal/keeper/tests/reads` is expected to fail. These arguments are about cost: a listed host could sign one new address.
