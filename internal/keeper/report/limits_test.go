package report

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

func TestStatusWarnsOfTheIndexOnceItIsHalfFullAndBinds(t *testing.T) {
	warns := func(files int64, limit api.Limit) bool {
		r := api.SwarmReport{Storing: true, LimitedBy: limit}
		warnOfIndex(files, &r)
		return len(r.Warnings) > 0
	}
	if over := int64(forecast.MaxFiles/2 + 1); !warns(over, api.LimitIndex) || warns(over-1, api.LimitIndex) || warns(over, api.LimitRoom) {
		t.Error("it warns too soon, or not at all")
	}
}

func TestStatusDecodesHoweverManyHostsHaveComeAndGone(t *testing.T) {
	hosts := slices.Concat(
		[]api.HostReport{{Standing: api.Gone, Shelves: 1}, {Standing: api.Good}},
		slices.Repeat([]api.HostReport{{Standing: api.Gone}}, codec.MaxElements),
	)
	if hosts = fittingAReply(hosts); len(hosts) != codec.MaxElements || hosts[0].Shelves != 1 || hosts[1].Standing != api.Good {
		t.Errorf("%d hosts are left, and the first are %+v", len(hosts), hosts[:2])
	}
}
