package forecast

// The reserve is empty space that stores may not take, and rebuilds may. It is never trash, since trash gives
// up its room only on the keepers' word, which the fault that needs the room may take away.
// All its figures are for each byte that is held. journal/an-empty-reserve.md has the reasons.

const (
	// lossMargin is how many times a loss the room that is kept for it must be. The lost hosts' own room
	// goes with them, and a host can take no shelf of a group in which it has a seat.
	lossMargin = 2
	// OutageReserve is for homes' outages. A day of them leaves trash of 0.35 to 0.38, which gives up no room
	// within that day. The rest is on hosts that are away, or have a seat in the group.
	OutageReserve = 0.6
	// LeastReserve is kept in any swarm of over n hosts, however little of it the hosts could use.
	LeastReserve = 0.1
)

// Reserve returns the room for a day's outages, and then for a storm, or for the loss of the
// fullest host if that is more. fullest is that host's share of all seats.
func Reserve(fullest float64) float64 { return OutageReserve + lossMargin*max(StormShare, fullest) }
