package model

import (
	"sort"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/harddisk"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
)

// holdingsNow returns what keepers would forecast by: links, disks and the last day's trash, and nothing of standbys.
func (w *world) holdingsNow() forecast.Holdings {
	shelves, disk := int64(w.Groups*w.Code.N), int64(harddisk.Usual.Rate)
	if !w.Disks.Hard {
		disk *= 16 // the most that a keeper believes
	}
	all := forecast.Holdings{Stored: forecast.Stored{}.Plus(w.Code, shelves*int64(w.Files), shelves*int64(w.ShelfSize)), Shelves: shelves}
	var links, disks []forecast.Helper
	for _, h := range w.hosts {
		if h != nil && h.standing == good {
			weight := w.swarm.Hosts[h.num].Weight
			links = append(links, forecast.Helper{Up: h.rate, Disk: disk, Shelves: h.held, Weight: weight})
			disks = append(disks, forecast.Helper{Up: disk, Shelves: h.held, Weight: weight})
			all.Hosts += int64(min(1, h.held))
			all.Outages += int64(h.trash.kept-len(h.trash.away)) * int64(w.ShelfSize)
		}
	}
	all.Links, all.Disks = forecast.Uploads(w.Code, links), forecast.Uploads(w.Code, disks)
	all.Helpers = forecast.Sum(w.Code, links)
	return all
}

func (w *world) network() settings.Network {
	return settings.Network{Code: w.Code, Deadline: w.deadline}
}

// forecast returns the heal time that keepers would now admit stores by.
func (w *world) forecast() time.Duration { return forecast.HealTime(w.network(), w.holdingsNow()) }

// admitted returns how many times the swarm's files keepers would take, if all were spread as these are.
func (w *world) admitted() float64 {
	const steps = 1000 // for each time
	now := w.holdingsNow()
	return float64(sort.Search(100*steps, func(i int) bool {
		h, times := now, float64(i)/steps
		h.Stored, h.Shelves, h.Outages = now.Times(times), int64(times*float64(now.Shelves)), int64(times*float64(now.Outages))
		return !forecast.HealsWithin(forecast.AdmitShare, w.network(), h)
	})) / steps
}

// atTarget returns the swarm's bytes before redundancy, scaled to the target's number of hosts.
func (p Params) atTarget() float64 {
	return float64(p.Groups*p.Code.N) * float64(p.ShelfSize) / p.Code.DiskCost() * float64(Target().Hosts) / float64(p.Hosts)
}
