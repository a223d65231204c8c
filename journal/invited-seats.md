# Invitations and vouchers

## The problem
Anyone could run a host, and keys are free. So one owner of many hosts could come to hold most of a file ([B44](bugs/b44-free-keys-take-new-files.md), [B54](bugs/b54-one-owner-many-hosts.md)).
A stolen keeper's key could do the same at once, by ordering handovers to its own hosts ([B48](bugs/b48-stolen-key.md)). Those hosts pass every challenge until they leave, so no test of their
conduct finds them. Rules about addresses and ages only raised the price; B54's entry has the figures.

Somebody has to vouch for hosts, and it cannot be a keeper. This entry is about how a host shows that it was invited, who checks that, and the admin's commands.
[Another entry](placing-invited-hosts.md) is about how keepers place and repair.

## The rule
In a closed network, all but the last (n−k)/2 seats of a group are for invited hosts. The network's signed set says whether it is closed, and lists the revoked invitations.
- Keepers place by the rule.
- A client takes no store as acknowledged unless each host in an invited seat showed a good voucher with its proof. That holds for duplicates too.
- A host hands a shelf of an invited seat only to a successor with a good voucher.

Seats go by index, and not by a count of guests in the group, because a host knows only its own index. To count the other seats it would have to believe a keeper.
Guests get half of the spare slots, so that the other half covers ordinary churn while all the guests' seats are rebuilt. The cost is that two thirds of the bytes lie on invited hosts.

## What a voucher is
These options were weighed on paper, except for the first, which a rough trial built.

| option | why not |
|---|---|
| The network's key signs each host's key | That key is kept offline, and the target needs about 2,700 new invited hosts a day |
| The invitation is a password that keepers check | A keeper then holds what invites hosts, and clients and hosts can check nothing |
| The set lists the invited hosts | Over 900 KB at the target, and a new set for each host |
| **An invitation is a key pair that the network's key certifies. It signs the host's key** | Chosen. No admin is needed when a host joins, and anyone can check |

A voucher is 160 bytes and the invitation's name. Checking one takes 152 µs, and 0.5 µs once it is remembered (`BenchmarkCheckingAVoucher`, on a busy Xeon). Without the cache a client
would spend 2.4 ms on each store at 8 of 24.

An invitation is known by 8 bytes of its key. Only the admin makes such keys, so nobody can search for a collision, and 1,024 revocations fit in 9 KB of the set.
They are in the set, and not in the list of revoked keys, because clients already fetch and save the set.

The first version drew each invitation's key at random. But `invitation add` signs no set, so nothing would show that a copy of the network's folder was stale, and such a copy could not
write a later invitation's file or name it for revoking. The key is now derived from the network's key and the name. That also keeps the secrets out of `network.toml`.

## Where vouchers live
A host signs its own voucher from the invitation, saves it beside its key, and does not save the secret. So a stolen host's folder gives one invited host, and not any number.
The price is that raising a `--count` needs `--join` again.

The catalog has only a copy. A keeper sends that copy with its news, and a host that has another joins again. That one rule covers an old catalog, a record that a thief has
edited, and a revocation.

A host keeps up to eight vouchers, and shows the newest that is not revoked. With only one, a service whose command still names a revoked invitation would overwrite a good voucher at its next start.

## Inviting the hosts that a network already has
| option | result |
|---|---|
| Count every host that joined before some date as invited | The date is in the catalog, which a stolen key can write. Not built |
| Put their vouchers in the catalog, for keepers to pass on | It reaches hosts that are away. But until then a lost catalog loses the vouchers, and the admin has only a keeper's word that they arrived. Not built |
| **The admin's command calls each host** | Success means that the voucher is on that disk. Hosts that are away need a second run. 26 hosts on one machine took 0.4 s, closing included. It was not run on more than 36 |

The command invites only the hosts that it last showed, so a stranger who joins between the two runs stays a guest. At first that list outlived its invitation, and `--yes` would have invited
the hosts of a revoked invitation again. It now ends with the invitation.

An older network's `invitation.txt` was described as no secret, and may be published straight from the folder. So closing the network does not make that file private.

## Revoking
`invitation revoke` prints what would follow. It goes on by itself if stores would not stop, since a leak is urgent and nothing is lost. Otherwise it fails, and needs `--yes`. It does not
exit with 0 after only showing, as `purge` does: an admin could take that for a revocation.

## What is left
- **A node knows only the newest set that it has seen.** A client that has heard from no honest keeper since a closing or a revocation can still be deceived by a stolen key. Nothing expires, since no clock
  is trusted. The same holds for a removed keeper. A network that was made closed has never had an open set.
- **The limit on one invitation is the keepers' alone.** It applies once three are in use, and a client or a host could learn that only from a keeper. So a stolen keeper's key together with a leaked
  invitation can still take a file. [Signed sides](signed-sides.md) have since replaced that limit.
- **The list of hosts to invite is a keeper's word.** The admin must read it.
- **What would stop is worked out from counts of hosts,** and not from their free space.

## Tests
Each check was seen to fail without its condition: `TestNothingIsAcknowledgedWithAGuestInAnInvitedSeat` in `client`, `TestAKeepersKeyCannotHandAnInvitedSeatToAGuest` in `internal/host`, and
`TestTheOnlyMembersKeyCannotHaveAStoreAcknowledgedOnGuests` in `internal/keeper/tests/keys`. `e2e/invitations_test.go` runs both thefts on real processes, searches a swarm's files for the secret, and closes
the network that release 0f04413 stored.
