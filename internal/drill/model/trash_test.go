package model

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// homes is a light swarm with homes' outages, whose hosts offer some times what they hold.
func homes(t *testing.T, space float64) Params {
	p := TargetsStorm()
	p.Seed, p.Hosts, p.Regions, p.Groups, p.Keepers, p.Age, p.Days, p.FirstStorm = 1, 200, 100, 200, 1, 4, 3, -1
	p.Space = p.ShelfSize * unit.Size(24*space)
	var err error
	if p.Mix, err = outages.Named("home"); err != nil {
		t.Fatal(err)
	}
	return p
}

func sentForEachLost(t *testing.T, p Params) float64 {
	r, c := run(t, p)
	for promise, times := range c.broken {
		t.Errorf("broken %d times: %s", times, promise)
	}
	if r.Used.Most > float64(p.Space+3*p.ShelfSize) { // The model does not count a finished shelf until it is seated.
		t.Errorf("a host holds %.0f bytes with its trash, in a space of %d", r.Used.Most, p.Space)
	}
	return r.SentForEachLost()
}

func TestStandbysCoverMostOutagesIfHostsHaveRoomForThem(t *testing.T) {
	t.Parallel()
	off := homes(t, 10)
	off.Standbys = false
	without, cramped, ample := sentForEachLost(t, off), sentForEachLost(t, homes(t, 2)), sentForEachLost(t, homes(t, 10))
	if without < 4.5 || ample > without/2 || cramped < 1.1*ample {
		t.Errorf("for each shelf lost for good %.2f were sent without standbys, %.2f with little room for them, and %.2f with plenty", without, cramped, ample)
	}
}

func TestAStormsHostsMayComeBackWithTheirShelvesInTheTrash(t *testing.T) {
	p := tinyStorm()
	p.Sides, p.StormRegions, p.StormAway, p.Days, p.StormEvery = 2, 2, 4, 0.2, 1
	p.Link *= 4
	r, c := run(t, p)
	if len(c.broken) > 0 || r.Storms[0].Hosts != 20 || r.Used.Mean < 1.09*r.Held.Mean {
		t.Errorf("broken: %v; after %d hosts were away a host holds %.0f bytes, and %.0f with its trash", c.broken, r.Storms[0].Hosts, r.Held.Mean, r.Used.Mean)
	}
}
