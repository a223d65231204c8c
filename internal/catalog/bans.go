package catalog

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/wire"
)

// CountBan adds a host to the tally of bans, if it has one that counts.
func (h Host) CountBan(bans *judge.Bans, dayAgo time.Time) {
	if h.BanWaits {
		bans.Waiting++
	} else if h.Standing == wire.Banned && h.SinceMS > dayAgo.UnixMilli() {
		bans.Recent += h.Share
	}
}

// UpdateBan is [Catalog.UpdateHost] for a change that may ban the host, and that
// depends on the other bans. Such changes are made one after another across all
// keepers, so none is decided on a tally that lacks an earlier one.
func (c *Catalog) UpdateBan(ctx context.Context, num group.HostNum, change func(*Host, judge.Bans) error) (Host, error) {
	return c.updateHost(ctx, num, func(t *txn, h *Host) error {
		var bans judge.Bans
		dayAgo := time.Now().Add(-c.opts.Deadline.Day())
		count := read(c, func(s *state) versioned[int64] {
			for _, other := range s.hosts {
				other.CountBan(&bans, dayAgo)
			}
			return s.banCount
		})
		old := *h
		if err := change(h, bans); err != nil {
			return err
		}
		if h.Standing != old.Standing || h.BanWaits != old.BanWaits {
			t.require(stillAt(kindBans, count.revision))
			t.do(put(kindBans, count.value+1))
		}
		return nil
	})
}
