package judge

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestWhatFailedReadsCostAHost(t *testing.T) {
	// An episode is some checks that fail together, at a minute.
	type episode struct {
		minute, shelves int
		ReadFailure
	}
	var plain ReadFailure
	loaded, long, wrong := ReadFailure{Loaded: true}, ReadFailure{Loaded: true, Sustained: true}, ReadFailure{Wrong: true, Loaded: true}
	for name, c := range map[string]struct {
		episodes []episode
		paused   bool
		offences int
		want     Penalty
	}{
		"one stall fails many checks":                 {[]episode{{0, 6, plain}, {4, 6, plain}}, false, 1, LastChoice},
		"it fails two shelves in turn":                {[]episode{{0, 1, plain}, {6, 1, plain}}, false, 2, LastChoice},
		"it fails a second look at its other shelves": {[]episode{{0, 1, plain}, {6, 3, plain}}, false, 2, Suspension},
		"it fails an hour after its offence":          {[]episode{{0, 1, plain}, {4, 1, plain}, {63, 1, plain}}, false, 1, Suspension},
		"and a third":                                 {[]episode{{0, 1, plain}, {6, 3, plain}, {12, 3, plain}}, false, 3, Dismissal},
		"it fails three shelves in turn":              {[]episode{{0, 1, plain}, {50, 1, plain}, {100, 1, plain}}, false, 3, Dismissal},
		"and does so in a pause":                      {[]episode{{0, 1, plain}, {50, 1, plain}, {100, 1, plain}}, true, 2, Suspension},
		"it starves its readers again that day":       {[]episode{{0, 1, plain}, {6, 3, plain}, {600, 1, plain}, {606, 3, plain}}, false, 2, Dismissal},
		"and does that in a pause":                    {[]episode{{0, 1, plain}, {6, 3, plain}, {600, 1, plain}, {606, 3, plain}}, true, 2, Suspension},
		"its first failures outlast a storm's excuse": {[]episode{{0, 3, long}}, false, 1, Suspension},
		"repairs keep its link full":                  {[]episode{{0, 3, loaded}, {6, 3, loaded}, {12, 3, long}, {300, 3, long}}, false, 1, Suspension},
		"it sends wrong bytes on a full link":         {[]episode{{0, 3, wrong}}, false, 3, Dismissal},
	} {
		var o Offences
		d, now := settings.DefaultDeadline, group.FirstInstant
		for _, e := range c.episodes {
			now = group.FirstInstant.Add(time.Duration(e.minute) * time.Minute)
			for range e.shelves {
				o.AddRead(d, now, e.ReadFailure, o.Penalty(d, now) < Suspension, func() bool { return c.paused })
			}
		}
		if offences, penalty := o.Recent(d, FailedRead, now), o.Penalty(d, now); offences != c.offences || penalty != c.want {
			t.Errorf("%s: %d offences, and the penalty is %d", name, offences, penalty)
		}
		if barred := c.want == Dismissal || c.want == Suspension && !c.episodes[len(c.episodes)-1].Loaded; o.BarReturn(d, now) != barred {
			t.Errorf("%s: that it cannot win its seats back is %v", name, !barred)
		}
		if later := o.Penalty(d, now.Add(d.Probation()+time.Second)); later != map[Penalty]Penalty{Suspension: LastChoice, Dismissal: Dismissal}[c.want] {
			t.Errorf("%s: an hour later the penalty is %d", name, later)
		}
	}
}

func TestOnlyHostsThatHeldBytesPauseDismissals(t *testing.T) {
	var away SentAway
	for range 1000 {
		away.Count(0)
	}
	if away.Count(20 * Percent); away.Paused() {
		t.Error("one host and many keys have paused dismissals")
	}
	if away = (SentAway{Hosts: 2, Share: 4 * Percent}); away.Paused() {
		t.Error("4% have")
	}
	if away.Count(Percent); !away.Paused() {
		t.Error("5% have not")
	}
}
