package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Tally returns the hosts that the catalog would have to hear, if it were lost now.
func (c *Catalog) Tally() group.Tally {
	now := c.Mark()
	g := c.Generation()
	tally := g.DrawTally(now, c.TallyClock(), c.SeatsByHost(), c.Totals().Seats)
	if trust := c.opts.Trust; trust != nil && trust.Set().SilentOnSides() && !tally.IsZero() {
		tally.Invitations = g.Invitations(c.countInvitations(trust))
	}
	return tally
}

// countInvitations returns how many of those in force have a host's record.
func (c *Catalog) countInvitations(trust *identity.Trust) int {
	seen := map[identity.InvitationID]bool{}
	for _, h := range read(c, func(s *state) []Host { return slices.Collect(maps.Values(s.hosts)) }) {
		if trust.Invited(h.Peer.ID, h.Voucher) {
			seen[h.Voucher.Peek().ID()] = true
		}
	}
	return len(seen)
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

// TallyClock returns the clock in whole deadlines. Each new value is a new tally, which every host writes to its disk.
func (c *Catalog) TallyClock() group.Instant {
	watched := c.Clock().Sub(group.FirstInstant)
	return group.FirstInstant.Add(watched.Truncate(time.Duration(c.opts.Deadline)))
}
