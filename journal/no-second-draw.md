# An operator cannot choose a file's hosts by trying again

- **Problem.** An operator that also ran hosts could offer a file until its own hosts were drawn, and everyone who stored that file later
  shared that copy.
- **Options.** Charge for each draw; let the operator replace a few hosts; or allow no replacement that others rely on.
- **Choice.** The last. Hosts follow from a secret of the keepers, a keeper tests a host itself before it replaces it, and a copy with any
  other replacement is that operator's alone.
- **Figure.** With 24 of 96 hosts, 1,419 offers used to win 17 of a file's 24 seats. Now 5,000 offers give one set of hosts.

## How we knew
A review ran it on real nodes: the attacker's hosts left, and another operator's acknowledged file was lost. Each offer was a fresh
draw, and each ticket allowed the operator to have n−k hosts replaced.

## The options
The odds are binomial, that the attacker's hosts get n−k+1 of the seats at 8 of 24. They leave out the limits on machines and regions.

| an operator may use | with 17% of the weight, 1 file in | with 25% |
|---|---|---|
| any number of draws | 1 | 1 |
| one order of hosts, and pass over 16 | 7,400 | 86 |
| one order, and pass over 4 | 3.8 million | 15,000 |
| **one order, and pass over none** | 119 million | 325,000 |

- **Charge for each draw.** Only the first store of one valuable file has to be won, so any price that honest retries can bear is too low.
- **Pass over a few on the operator's word.** It is the least code. But it gives an attacker 20 to 30 times the odds, and a file whose
  order has five hosts that refuse operators can never be stored.
- **Have the keeper carry the failed slot.** An operator could then fake no failure, but keepers would carry files, and a host could still
  fail the client's own challenge.
- **Pass over only what the keeper has seen.** Our first plan, and not enough alone. A host can serve keepers and refuse operators. If 1% of
  hosts did, a fifth of all large files could never be stored. What only a client sees, a client can also invent, so there must be a way
  round that harms nobody else.

## What we built
- **For a large file** the keeper ranks all hosts by weighted rendezvous hashing, under a key made from its entry and a secret in the
  catalog. A host that comes or goes changes one seat. A ranking of 40,000 hosts took 8 ms. An operator that gives a ticket back gets the
  same group again, with the slots that it sent.
- **Small files** share groups, so the hosts cannot follow from any one file's root: an operator would offer junk files until one opened a
  group that it liked. Each keeper has 16 random keys for shared groups, and a key changes only when half a group has been committed under
  it. A client's list of hosts to avoid only chooses among the 16. Sixty offers that were given back used to see 20 sets of hosts, and now
  see one.
- **A failed first proof shows nothing,** as the operator may have sent nothing. So the keeper tests the host itself: it challenges the
  host, uploads a slot of one block, and reads it back. It does not have that slot proved, since the host would keep it for good. `busy` is
  no failure, because an operator can cause it. A host that fails goes last at that keeper for a deadline.
- **A client insists** on a replacement when one host has failed it twice. The group's record then names that operator, and other operators'
  offers pass over its copies.

## What we got wrong on the way
A host's weight falls with each shelf that it has, and an offer makes shelves. So abandoned offers would have pushed the first hosts down
the order, which is a new draw after all. Open and empty groups no longer count for weights, and weights are rounded so that a drift in free
space changes no order.

The drill then found a host that forged proofs and was never banned. It had lost its two shelves, and all its later lies were first proofs,
which counted against no host. A missing first proof still does not, but no operator can cause a wrong one, so that is now a strike. At
first honest hosts got strikes too, in the test that gives one offset to two files. The host must now say that it has the very files that it
was asked for.

## What is left
- An operator can choose among the shared groups that are open, up to 16 at each keeper, and can wait for later ones. Those fill with
  others' files in any case. It chooses which files a bad draw would take, but makes no bad draw more likely.
- It can flood a host until that is slow or crowded for everybody, or join with new keys until one ranks well.
- A host that fails only operators, or is very slow to receive, makes each operator store its own copy of the large files that are placed on it.
- A lost catalog forgets the secret, and which copies were insisted on.
