# B3660: in a small or uneven network, temporary files can leave no room for a permanent one

Status: fixed.

## How it showed
A test on seven equal hosts, at 2 of 4 and with 15 shelves to a host, failed once in 24 runs. Temporary stores had stopped at their share, and the next permanent one was refused as `busy`, for too few hosts with room.
`TestTemporaryFilesLeaveRoomOnEnoughHosts` showed it every time, with three large hosts and two small ones. Nothing was lost, and the room came back as terms ended.

## Cause
The share of four fifths is of the sum that `view.Headroom` allows. But a store also needs n hosts that each have room beyond what they keep for repairs (`hasRoom` in `keeper/intake`).
If the last fifth lies on fewer than n hosts, or is what those keep for repairs, it is of no use.

## Fix
The share also holds on each host: a temporary store passes over a host that would be left with less than a quarter as much room as it holds, or than the store takes, beyond what it keeps for repairs (`keptForPermanent`).
If only that rule leaves too few hosts, the refusal and `status` say that the network is full for temporary files.

## Cost
What a host holds is estimated from its count of shelves, since hosts report only their free room. In an uneven network temporary stores stop before the sum is at four fifths.

## Tests
`TestTemporaryFilesLeaveRoomOnEnoughHosts`, and `TestTemporaryFilesLeaveRoomForPermanentOnesAndGiveTheirOwnBack`. That one had been cut to four hosts, which left placement no choice, and has its seven again. Each passed 30 runs.
