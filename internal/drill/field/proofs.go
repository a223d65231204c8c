package field

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/wire"
)

// timedGroups is how many groups have their proofs timed. A group's hosts belong
// to all keepers alike, so a few thousand shelves show any keeper that is late.
const timedGroups = 200

// lastProofs remembers when each slot of a file last passed. The keepers' own
// memory of that dies with them.
type lastProofs []client.SlotReport

// watchProofs asks often enough to see every proof of a slot.
func (w *watcher) watchProofs(ctx context.Context, period time.Duration) {
	var cids []client.ContentID
	for i := 0; i < len(w.groups); i += 1 + len(w.groups)/timedGroups {
		cids = append(cids, w.groups[i].cid)
	}
	known := make([]lastProofs, len(cids))
	for ; ctx.Err() == nil; load.Sleep(ctx, period/40) {
		reports := make([]client.FileReport, len(cids))
		load.Each(ctx, cids, statsAtOnce, func(ctx context.Context, i int, cid client.ContentID) error {
			reports[i], _ = ask(ctx, w, wire.Stat, cid)
			return nil
		})
		proofs := &Proofs{Ended: map[string][]time.Duration{}, Open: map[string]time.Duration{}}
		for i, report := range reports {
			known[i].advance(report.Slots, time.Now(), period, proofs)
		}
		w.record.add(Event{Proofs: proofs})
	}
}

// advance takes in a new report, and adds the waits that it shows to p.
func (l *lastProofs) advance(slots []client.SlotReport, now time.Time, period time.Duration, p *Proofs) {
	if len(*l) == 0 {
		*l = slots
	}
	for i, s := range slots[:min(len(slots), len(*l))] {
		last, host := &(*l)[i], Name(s.Host)
		switch {
		case s.Host != last.Host:
			// The keeper may not have heard yet of the proof that won it the seat.
			*last = client.SlotReport{Host: s.Host, LastProof: now}
		case last.LastProof.IsZero():
			*last = s
		case s.LastProof.After(last.LastProof):
			p.Ended[host] = append(p.Ended[host], s.LastProof.Sub(last.LastProof))
			*last = s
		case now.Sub(last.LastProof) > period:
			p.Open[host] = max(p.Open[host], now.Sub(last.LastProof))
		}
	}
}
