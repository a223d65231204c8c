package catalog

import (
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Tally returns the hosts that the catalog would have to hear, if it were lost now. During
// a wait those include all that it is waiting for, and if it has yet to learn who they
// are, the tally is zero.
func (c *Catalog) Tally() group.Tally {
	now, g, seats := c.Mark(), c.Generation(), c.SeatsByHost()
	tally := g.Wait.Tally
	switch {
	case g.Complete():
		tally = group.Tally{Complete: now, MostSeats: max(tally.MostSeats, c.Totals().Seats), Holders: group.DrawHolders(seats)}
	case tally.IsZero():
		return tally
	default:
		for _, h := range tally.Later {
			seats[h.Host] = max(seats[h.Host], h.Seats)
		}
		tally.Later = group.DrawHolders(seats)
	}
	tally.BehindMS = g.BehindMS
	if len(g.Witnesses) <= group.MaxWitnesses { // Release 0.1.0 chose more.
		tally.Witnesses = g.Witnesses
	}
	// The wait may go by a stolen key's tally. Signed again with a mark that is yet to come, it would
	// outrank every later one, and no removal would void it.
	if tally.Signed = now; tally.Complete.Compare(now) > 0 {
		tally.Complete = now
	}
	return tally
}

// SeatsByHost leaves out the groups that have no files, which any offer can open.
func (c *Catalog) SeatsByHost() map[identity.ID]int64 {
	return read(c, func(s *state) map[identity.ID]int64 {
		seats := make(map[identity.ID]int64, len(s.hosts))
		for num, h := range s.hosts {
			seats[h.Peer.ID] += int64(len(s.shelves[num]))
		}
		for _, g := range s.groups {
			if rec := g.value; rec.Contents.Files == 0 && len(s.entries.lists[rec.ID]) == 0 {
				for _, seat := range rec.Seats {
					if h, ok := s.hosts[seat.Host]; ok {
						seats[h.Peer.ID]--
					}
				}
			}
		}
		return seats
	})
}
