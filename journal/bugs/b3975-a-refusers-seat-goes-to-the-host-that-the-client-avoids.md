# B3975: two hostile hosts can fail a store, if one refuses it and the other takes its place

Status: fixed.

## How it showed
Seed 9300165 of the simulator broke `progress` (P28) at 5007672d. Five of the last deadline's 16 stores ended as `busy`, though nine honest hosts could have filled a group of nine.

## Cause
Found by a replay that logged each draw. One host failed the client's challenge, so the client insisted on avoiding it. The keeper's own draw did not have that host, so the group was opened for anyone, and `open` in `keeper/intake` dropped the client's list.
A second liar in that draw then made no shelf, and was replaced by the first. Only a refuser that cannot be replaced goes last in later draws ([B1164](b1164-one-refuser-stopped-stores-in-a-small-closed-network.md)), so all eight tries went the same way.

## Fix
If a host makes no shelf for a store that insists on avoiding others, its replacement is drawn without those. The group then counts as chosen by that operator, as it would if the first draw had had such a host.

## Cost
Other operators' small files do not share such a group.

## Tests
`TestAHostThatAStoreAvoidsDoesNotReplaceOneThatRefusesItsShelf` in `internal/keeper/tests/store` was the expected failure.
