package catalog_test

import (
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestKeepersThatBanAtOnceStopAtTheSameLimit(t *testing.T) {
	a, b := twoKeepers(t)
	var wg sync.WaitGroup
	var hosts []catalog.Host
	for i := range byte(8) {
		h, err := a.AddHost(t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{i + 1}}, Standing: api.Good})
		must(t, err)
		hosts = append(hosts, h)
	}
	for i, h := range hosts {
		wg.Go(func() {
			_, err := []*catalog.Catalog{a.Catalog, b.Catalog}[i%2].UpdateBan(t.Context(), h.Num, func(h *catalog.Host, tally func() judge.Bans) error {
				if h.Offences[judge.Lie].Count, h.Offences[judge.Lie].Last = judge.BanAt, a.Clock(); !tally().Paused() {
					h.Standing, h.SinceMS, h.Share = api.Banned, time.Now().UnixMilli(), judge.MaxBanned/2
				}
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	must(t, a.Sync(t.Context()))
	for dayAgo, want := range map[group.Instant]judge.Bans{0: {Recent: judge.MaxBanned, Waiting: 6}, a.Clock().Add(time.Minute): {Waiting: 6}} {
		var bans judge.Bans
		for _, h := range a.Hosts() {
			h.CountBan(&bans, dayAgo)
		}
		if bans != want || !bans.Paused() {
			t.Errorf("since %v the tally is %+v, want %+v and a pause", dayAgo, bans, want)
		}
	}
}
