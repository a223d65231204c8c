package verdict

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestWhatFailsARunOfOutages(t *testing.T) {
	const honest, away, starver = 0, 1, 2
	for want, spoil := range map[string]func(*api.SwarmReport, *record.Record){
		"":                              func(*api.SwarmReport, *record.Record) {},
		"1 honest hosts were dismissed": func(s *api.SwarmReport, _ *record.Record) { s.Hosts[honest].Dismissed = true },
		"and 1 banned":                  func(s *api.SwarmReport, _ *record.Record) { s.Hosts[away].BanWaits = true },
		"grew 1.60 deadlines old":       func(s *api.SwarmReport, _ *record.Record) { s.OldestLoss = 96 },
		"grew 2.00 deadlines old":       func(s *api.SwarmReport, _ *record.Record) { s.Hosts[away].Shelves = 1 },
		"readers is slow":               func(s *api.SwarmReport, _ *record.Record) { s.Hosts[starver].Standing = api.Slow },
		"gone, with 2 seats":            func(s *api.SwarmReport, _ *record.Record) { s.Hosts[starver].Shelves = 2 },
		"1 fetches failed":              func(_ *api.SwarmReport, r *record.Record) { r.Fetches[0].Code = record.Timeout },
		"1 had wrong bytes":             func(_ *api.SwarmReport, r *record.Record) { r.Fetches[0].Got = "other" },
		"only 1 slots":                  func(_ *api.SwarmReport, r *record.Record) { r.Inspections[0].Intact[1].Index = 0 },
	} {
		status := api.SwarmReport{Hosts: []api.HostReport{
			{ID: identity.ID{1}, Standing: api.Good, Shelves: 5}, {ID: identity.ID{2}, Standing: api.Gone}, {ID: identity.ID{3}, Standing: api.Gone, Dismissed: true},
		}}
		r := &record.Record{Fetches: make([]record.Fetch, 1), Inspections: []record.Inspection{{Intact: []record.FileSlot{{CID: "f"}, {CID: "f", Index: 1}}}}}
		spoil(&status, r)
		o := NewOutages("", settings.Deadline(time.Minute), 2, 1.5)
		o.Away(record.Name(status.Hosts[away].ID[:]), false, 1)
		o.Starves(record.Name(status.Hosts[starver].ID[:]), 1)
		o.Observe(status, 1+record.Time(time.Minute))
		o.Observe(status, 1+record.Time(2*time.Minute))
		if err := o.Judge(r, []string{"f"}); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
