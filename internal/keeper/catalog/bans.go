package catalog

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
)

// CountBan adds a host to the tally of bans, if it has one that counts.
func (h Host) CountBan(bans *judge.Bans, dayAgo group.Instant) {
	if h.BanWaits() {
		bans.Waiting++
	} else if h.Standing == api.Banned && h.Offences[judge.Lie].Last > dayAgo {
		bans.Recent += h.Share
	}
}

// CountSentAway adds a host to the tally, if it is gone and under a suspension or a dismissal.
func (h *Host) CountSentAway(away *judge.SentAway, d settings.Deadline, now group.Instant) {
	if h.Standing == api.Gone && h.Offences != (judge.Offences{}) && h.Offences.Penalty(d, now) >= judge.Suspension {
		away.Count(h.Share)
	}
}

// UpdateBan is [Catalog.UpdateHost] for a change that may ban or dismiss the host, and that then
// depends on the others. Changes that call tally are made one after another across
// all keepers, so none is decided on a tally that lacks an earlier one.
func (c *Catalog) UpdateBan(ctx context.Context, num group.HostNum, change func(h *Host, tally func() judge.Bans) error) (Host, error) {
	return c.updateHost(ctx, num, func(t *txn, h *Host) error {
		return change(h, func() (bans judge.Bans) {
			now := c.Clock()
			dayAgo := now.Add(-c.opts.Deadline.Day())
			count := read(c, func(s *state) versioned[int64] {
				for _, other := range s.hosts {
					if other.CountBan(&bans, dayAgo); other.Num != num {
						other.CountSentAway(&bans.SentAway, c.opts.Deadline, now)
					}
				}
				return s.banCount
			})
			t.require(stillAt(kindBans, count.revision))
			t.do(put(kindBans, count.value+1))
			return bans
		})
	})
}
