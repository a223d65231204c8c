# B620: the drill's judge took the undoing of a ring for a robbery

Status: fixed.

## How it showed
A developer saw seed 55 of the simulator break `not-robbed` once [B344](b344-two-hosts-wait-for-each-other.md) was fixed. Two honest hosts had exchanged seats 8 and 9 of one group.

## Cause
The judge, and not the product. Each host had failed to rebuild one of those seats, kept that shelf, and then rebuilt the other beside it. So they were a ring, and other hosts' strays waited for them.
The keeper undid it eleven minutes later. Both hosts had a seat of the group before and after, no slot was lost, and no silence had a part in it, so P33 held. The judge has a list of the causes for which a seat may move, and this one was new.

## Fix
A host may give up a seat if it has another of the same group instead, and both it and the new holder have gone back to shelves that they had kept beside later ones (`exchanged` in `verdict/hosts.go`).
The two old shelves had no good slot, so the ledger had not seen them. It now notes when each shelf's file appears (`Made` in a sweep). The judge takes no keeper's word for a ring.

`drill promises` has the same judge. `check/judge.py` follows a seat only from the host that took it in the store, and the seats of a ring were all rebuilt, so it needs no such rule.

## Cost
A record has one more field. In an older record, an undone ring still counts as a robbery.

## Tests
Ten cases in `verdict_test.go`. The promise is still broken if either shelf is new or was made again, if a host is left without a seat, if a third host takes the seat, or if a host of the ring is robbed later.
Seed 55 passes with the same hash, so with the same ring. With a keeper that was altered to exchange two other seats of that group as well, it breaks `not-robbed` for just those two.
If the keeper is left to undo that exchange, it does so within two seconds, and the judge, which has one `stat` a minute, sees neither.

## Attacked
A second model, which wrote none of it, ran seed 55 at be1600a with `exchanged` switched off. It broke `not-robbed` for that exchange alone, in which both hosts kept a seat.
Three ways of loosening the rule passed all the first eight cases, so two were added: the robbed host's new seat is on a new shelf, and the later shelves come only afterwards. The rule itself was not changed.
At 28ba705 seed 55 passes without the rule, so only these cases are sure to exercise it.
A third model checked the two added cases. Nothing else was changed, and no case of 3a3fd73 is gone. Each fails when its part of the rule is taken out.
