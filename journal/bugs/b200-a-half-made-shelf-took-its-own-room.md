# B200: an interrupted rebuild took up the room that it needed to go on

Status: fixed.

## How it showed
Found by a model that tested the hosts and keepers, and wrote none of the code. On real processes, the only free host had room for a lost shelf once, and not twice.
That host was restarted in the middle of the rebuild, and was never asked again. When the keeper was restarted instead, the host finished the shelf, and never
got the seat. In both cases the slot was still lost after two and a half deadlines (P4). Without the restart it healed in seconds.

## Cause
The planner asked only hosts that reported room for a whole shelf, and what a host had made of that very shelf counted against it. The part that was made could not
go either, since strays stay until their group is whole. The host made the same mistake about an unfinished slot, and about a shelf in its trash.

## Fix
A host needs no room for what it has of the shelf. When no host with room fits the placement limits, the planner asks one that may have some of it: one that shows an
order for it, has been tried for it, or has it as a spare (`planner/search.go`). The host decides whether the rest fits, and counts the bytes that the shelf already
takes (`rebuild/order.go`). A host that is shedding shelves is not asked.

## Cost
A full host that has too little of the shelf refuses an order once a beat, for as long as no other host can take it.

## Tests
`TestAHostNeedsNoRoomForWhatItHasOfAShelf` and the three after it in `internal/keeper/repair/planner`, and `TestWhatThereIsOfAShelfCountsAsRoomForIt` in `internal/host/rebuild`.

## Attacked
By a model that tested repair, and wrote none of the fix. On real processes, the only free host and the keeper were both killed when the host had two thirds of the shelf. The file was whole 13 s after the loss, and the host kept to its limit.
But the fix went round that of B273: [B311](b311-a-full-host-that-is-mostly-down.md).
