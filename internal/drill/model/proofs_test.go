package model

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func TestAHostWithMoreSeatsHasLessOfItsDiskLeftForRepair(t *testing.T) {
	p := tinyStorm()
	p.Disks.Hard = true
	w := &world{Params: p, deadline: settings.Deadline(p.Deadline), costs: p.diskCosts(), rng: rand.New(rand.NewPCG(p.Seed, 0)), now: epoch, report: newReport(p)}
	if err := w.populate(); err != nil {
		t.Fatal(err)
	}
	w.hosts[1].held = 3 * w.hosts[2].held
	w.spinDisks(1)
	var flat error
	if w.links[1].disk == w.links[2].disk {
		flat = errors.New("proofs take no more of the disk of a host with three times the seats")
	}
	knownbug.Shows(t, "B5061", flat)
}
