package census

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Until a survey ends no orphan is sealed, and so none is repaired.
func TestHostsThatShowNoInventoryHoldUpASurveyOnlySoLong(t *testing.T) {
	network := settings.Network{Code: erasure.Code{K: 8, N: 24}, Deadline: settings.DefaultDeadline}
	for name, c := range map[string]struct {
		heard, mute, shelves int // of each mute host
		behind, ends         bool
	}{
		"strangers with no shelves":                {heard: 30, mute: 100, ends: true},
		"a few of a large swarm":                   {heard: 1000, mute: 20, shelves: 5, ends: true},
		"the same, with the catalog lost":          {heard: 1000, mute: 20, behind: true, ends: true},
		"enough to hide a group":                   {heard: 30, mute: 8, shelves: 5},
		"hosts whose shelves a lost catalog lacks": {heard: 30, mute: 100, behind: true},
	} {
		v := &View{Session: 1, Generation: catalog.Generation{Number: 7, Behind: c.behind}}
		for i := range c.heard + c.mute {
			h := Host{Host: placement.Host{Num: group.HostNum(i + 1)}, Record: catalog.Host{Standing: wire.Good}, Shelves: c.shelves}
			if i < c.heard {
				h.Pulse.Surveyed = 7
			}
			v.Add(h)
		}
		var s Survey
		most := mostSurvey * network.Deadline.Grace()
		for _, now := range []time.Duration{0, most, most + time.Second} {
			if sure, _ := s.Update(v, now, network); sure != (c.ends && now > most) {
				t.Errorf("%s: after %v, sure is %v", name, now, sure)
			}
		}
	}
}
