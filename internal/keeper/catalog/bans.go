package catalog

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
)

// CountBan adds a host to the tally of bans, if it has one that counts.
func (h Host) CountBan(bans *judge.Bans, dayAgo time.Time) {
	if h.BanWaits() {
		bans.Waiting++
	} else if h.Standing == api.Banned && h.SinceMS > dayAgo.UnixMilli() {
		bans.Recent += h.Share
	}
}

// UpdateBan is [Catalog.UpdateHost] for a change that may ban the host, and that then
// depends on the other bans. Changes that call tally are made one after another across
// all keepers, so none is decided on a tally that lacks an earlier one.
func (c *Catalog) UpdateBan(ctx context.Context, num group.HostNum, change func(h *Host, tally func() judge.Bans) error) (Host, error) {
	return c.updateHost(ctx, num, func(t *txn, h *Host) error {
		return change(h, func() (bans judge.Bans) {
			dayAgo := time.Now().Add(-c.opts.Deadline.Day())
			count := read(c, func(s *state) versioned[int64] {
				for _, other := range s.hosts {
					other.CountBan(&bans, dayAgo)
				}
				return s.banCount
			})
			t.require(stillAt(kindBans, count.revision))
			t.do(put(kindBans, count.value+1))
			return bans
		})
	})
}
