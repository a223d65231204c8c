# B1717: a stolen keeper's key can put a whole file on one invitation's hosts

Status: fixed.

## How it showed
A model that reviewed the known limits read it in the code (P93).

## Cause
Only keepers enforce the limit on an invitation: the one that commits, and the second member that a client asks. Both go by the catalog, in which a stolen key can ban the other invitations' hosts.

## What was tried
We gave the client all that it could know. The admin's signed set said that the limit applies, and the client counted the vouchers in its hosts' answers ([the patch](../unmerged/b1717-attempt.patch)).
One owner had all 24 hosts, at 8 of 24.

| that owner's hosts | three runs |
|---|---|
| all show their vouchers | the store is refused in each |
| those in the 8 guests' seats show none | **it is acknowledged in each** |

So the check stops only a thief who gives itself away. It would also stop honest stores whenever an invitation's last host left, until the admin signed again. It was not kept.

## What no fix can reach
- **No count of vouchers helps.** A host that shows none is a guest, and nothing ties it to an owner. The n−k seats that P93 allows an invitation, and the (n−k)/2 that P92 allows guests, are always more than a file can spare.
- **A client cannot demand k seats of other invitations instead.** Sixteen hosts of one invitation and eight guests must take stores (P243), and so must a network whose other invitations have a host each (P254).
  A thief's keeper and 24 hosts can send a client exactly what such a network would. If a signed set says that more invitations have hosts, the thief withholds it, or acts as the keeper of a network whose other hosts have since left or filled up.

A file is therefore safe from the holder of an invitation only while honest keepers choose its hosts. [B48](b48-stolen-key.md) has the same limit for files that are stored already.

## Why it is no limit
A second model found both points sound, but they need a thief who has an invitation too, and a client that hears only from that thief. They leave out a plainer case.
With a keeper's key alone, a thief can give all n seats to the honest hosts of one invitation. Those show their vouchers, and the file is lost if their owner withdraws them, which P93 rules out.
The patch refuses just that store. A client can have the signed set from its config, or from those same hosts. That the admin must sign again when an invitation's last host leaves is a cost.

The patch would not save that file, though. The same thief needs no invitation to give 16 seats to those hosts and 8 to guests of its own, which is the table's second row. It deletes its 8, and the file again rests on one invitation.

## Why no other attempt is left
A check must lie with the client, a host or another keeper.
- The client's is above, and guests get round it.
- A host knows its group's other seats only from the keeper, so its check would be the client's with less evidence.
- A second keeper could count banned and silent hosts' invitations too. But the thief can delete their records as well, a lone member has no second, and 16 seats of one invitation with 8 guests pass anyway.

What would end it is a rule that one invitation and the guests *together* get at most n−k seats. That refuses networks that P243 and P254 say must take stores, so it needs other promises.

A third model looked for a check that needs no new field, and found one: a client could apply the limit whenever the group's own vouchers show three invitations. The thief chooses the group, and would show it one or two, so it was not built.

## Fix
Those other promises: [signed sides](../signed-sides.md). The admin's set says which side each of a group's first seats belongs to, and clients and hosts check each voucher against its seat. Guests count for nothing.
The sections above are of the rule before that.

## Cost
Each side needs hosts and room for its seats, or stores are `busy`. A network has this protection only once its admin has signed sides, and `status` says when it has none.

## Tests
`TestNothingIsAcknowledgedWithAHostInAnotherSidesSeat` in `client`, and `TestAKeepersKeyCannotHandAnInvitedSeatToAGuestOrToAnotherSide` in `internal/host`.
