# B3660: in a small or uneven network, temporary files can leave no room for a permanent one

Status: open. Effect: requests.

## How it showed
A test on seven equal hosts, at 2 of 4 and with 15 shelves to a host, failed once in 24 runs. Temporary stores had stopped at their share, and the next permanent one was refused as `busy`, for too few hosts with room.
`TestTemporaryFilesLeaveRoomOnEnoughHosts` shows it every time, with three large hosts and two small ones. Nothing is lost, and the room comes back as terms end.

## Cause
The share of four fifths is of the sum that `view.Headroom` allows. But a store also needs n hosts that each have room beyond what they keep for repairs (`hasRoom` in `keeper/intake`).
If the last fifth lies on fewer than n hosts, or is what those keep for repairs, it is of no use. A fix would have a temporary group pass over each host that has less than a fifth of its own usable room left.

[A patch](../unmerged/b3660-attempt.patch), a plain diff, does that, and gives the first test its seven hosts back: it now has four, which leaves placement no choice. Both tests passed three runs with it.
That is too few to see a failure of 1 in 24, and the publisher's five terms, whose margin is thin, were not run again.

## Known issue
If few hosts have room, temporary files can fill those before the network is four fifths full. Permanent stores are then `busy` too, until terms end or hosts are added.
