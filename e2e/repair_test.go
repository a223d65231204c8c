package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

const deadline = 20 * time.Second

// awaitWhole ends the test unless, by the deadline, n distinct hosts hold a
// file and none is among the lost. It then checks the keepers' word on the disks.
func (d dev) awaitWhole(f load.File, lossAt time.Time, lost func(host *swarm.Node, index int) bool) {
	d.t.Helper()
	d.wantOnDisks(f, d.awaitHeld(f, lossAt, lost))
}

// awaitHeld is the part of [dev.awaitWhole] that has the deadline. It returns the file's hosts.
func (d dev) awaitHeld(f load.File, lossAt time.Time, lost func(host *swarm.Node, index int) bool) (holders []*swarm.Node) {
	d.t.Helper()
	before(d.t, lossAt.Add(deadline), func() error {
		holders = d.heldNow(f)
		for i, host := range holders {
			if host == nil || lost(host, i) {
				return fmt.Errorf("slot %d of %s has no new host: %v", i, f.CID, holders)
			}
		}
		return nil
	})
	return holders
}

// wantOnDisks ends the test unless a file's hosts are distinct, and each has its slot.
func (d dev) wantOnDisks(f load.File, holders []*swarm.Node) {
	d.t.Helper()
	for i, host := range holders {
		if slices.Index(holders, host) != i {
			d.t.Fatalf("%v holds two slots: %v", host, holders)
		}
		_, err := d.slotOn(host, f, i)
		check(d.t, err)
	}
}

func TestAFileOutlivesAllItsFirstHosts(t *testing.T) {
	t.Parallel()
	d, f := startDev(t, swarm.Options{Hosts: 2 * n, Deadline: deadline}), load.NewFile(4, 1<<20+1)
	d.put(f)
	var killed []*swarm.Node
	for few := range slices.Chunk(d.holders(f), 6) {
		lossAt := time.Now()
		d.kill(few...)
		killed = append(killed, few...)
		d.get(f)
		d.awaitWhole(f, lossAt, func(host *swarm.Node, _ int) bool { return slices.Contains(killed, host) })
	}
	d.get(f)
}

// Nobody reads the file meanwhile, so only a challenge can find the loss.
func TestAQuietlyOverwrittenSlotMoves(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: n + 6, Deadline: deadline})
	files := someFiles(5, 200<<10, 64<<10, 1<<20)
	d.put(files...)

	const index = 3
	cheat, lossAt := d.holders(files[0])[index], time.Now()
	d.overwrite(cheat, files[0], index, files[0].Size)
	d.awaitWhole(files[0], lossAt, func(host *swarm.Node, i int) bool { return host == cheat && i == index })
	d.get(files...)
}
