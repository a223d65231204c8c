package model

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

func populated(t *testing.T, p Params) *world {
	w := &world{Params: p, deadline: settings.Deadline(p.Deadline), costs: p.diskCosts(), rng: rand.New(rand.NewPCG(p.Seed, 0)), now: epoch, report: newReport(p)}
	if err := w.populate(); err != nil {
		t.Fatal(err)
	}
	return w
}

func TestAHostWithMoreSeatsHasLessOfItsDiskLeftForRepair(t *testing.T) {
	p := tinyStorm()
	p.Disks.Hard = true
	w := populated(t, p)
	w.hosts[1].held, w.hosts[2].held, w.hosts[3].held = 0, 200, 600
	w.spinDisks(1)
	few, many := w.links[1].disk.left-w.links[2].disk.left, w.links[1].disk.left-w.links[3].disk.left
	if few <= 0 || math.Abs(many-3*few) > 1e-9 {
		t.Errorf("proofs take %.3f of the disk of a host with 200 seats, and %.3f with 600", few, many)
	}
}

func TestTheModelsForecastCountsDisksAndTrash(t *testing.T) {
	p := tinyStorm()
	p.Link *= 10
	w := populated(t, p)
	quick := w.admitted()
	w.Disks.Hard = true
	hard := w.admitted()
	for _, h := range w.hosts[1:] {
		h.trash.kept = h.held / 4
	}
	if trashed := w.admitted(); hard >= quick || trashed >= hard {
		t.Errorf("keepers admit %.2f times the files on quick disks, %.2f on hard ones, and %.2f after outages", quick, hard, trashed)
	}
}
