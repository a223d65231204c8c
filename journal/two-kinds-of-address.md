# Hosts have two kinds of address

## The problem
A host gave one address: the one from which it reached a keeper. If the keeper's name had an AAAA record, that was the IPv6 one.
A reader with only IPv4 then got `unavailable` for a file that `stat` called whole ([B801](bugs/b801-hosts-were-listed-under-ipv6-alone.md)).

## The rules
1. A host gives an address of each family. It asks a keeper over IPv4 how it is seen, since only that shows the outside of its router.
2. The keeper calls both back at once, and records those that answer. The second has 2 s after the first, because firewalls often drop inbound IPv6.
3. Every caller tries IPv4, and IPv6 as well once that has failed, has not connected in 250 ms, or has not shaken hands in 2 s more.
4. A seat needs IPv4 if any keeper has it. A host without it counts as leaving.
5. Pings go over IPv4 alone. A host also joins again about once in a deadline, which keeps its IPv6 address fresh.
6. Placement goes by the IPv4 subnet whenever IPv4 answers, so a second address gives no choice of subnet.

## Options
Only the chosen ones were built. The others fell to the arguments given.

| question | chosen | rejected |
|---|---|---|
| where the second address goes | a field of `rpc.Peer`, so that every message that names a host has it | a list: `Peer` is a key of the connection pool and of the relay table |
| what is raced | the connection and the handshake | the connection alone: a stale address may accept, and belong to another node |
| a host with only IPv6 | it counts as leaving: it is proved and read from, and gets no new shelf | refusing its join would make the shelves that it already has silent. Only keeping it out of placement would never move them |
| pings | IPv4 only | either family: IPv6 then hides a changed IPv4 address until the next routine join. Two tests fail with that change |
| a host that loses IPv4 | it is silent for the grace, and only then recorded without IPv4 | recording that at once moves shelves for a short outage |
| a host that goes by a name | the name, and the public address that answered | that address alone: a keeper on the host's own network would record a private one for everybody |

## Measured
One run in network namespaces, with eight hosts and a deadline of 3 minutes. Readers with only IPv4 and only IPv6 fetched 1 MiB in 58 and 39 ms.
A host that dropped inbound IPv6 joined under IPv4 alone. Within 25 s a changed IPv4 address was recorded, and a host that had gained IPv4 was good.
One that had lost IPv4 was silent after 25 s and leaving after 70 s, with the file whole.

## Costs and limits
- A dead IPv4 address adds 250 ms to each new connection. Callers do not remember which address won.
- A look-up's answer grows by up to 50 bytes for each host that has both.
- Each host makes two or three more calls to a keeper in a deadline.
- A reader with only IPv6 is promised nothing if the keepers have IPv4. A keeper with only IPv6 among such keepers cannot ping hosts.
- `--advertise` and a `--listen` with an IP give one address. A name with both records gives both families.
