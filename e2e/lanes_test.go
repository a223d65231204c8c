package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// The first loss leaves every helper, the second needs some to stand in, and the third leaves too few.
func TestAfterAChangeToTheLaneCodeAFileOfTwoTilesIsStoredRebuiltAndFetched(t *testing.T) {
	t.Parallel()
	d, files := startDev(t, swarm.Options{Hosts: n + 16, Deadline: deadline, Code: "msr"}), someFiles(6, 33<<20+1, 300<<10, 1, 0)
	earlier := someFiles(7, 1<<20)
	d.put(earlier...)
	if got := want(t, done, "code", "--dir", filepath.Dir(d.config), "lanes"); !strings.Contains(got.stdout.String(), "stored as lanes 8-of-24 d=16") {
		t.Fatal(got)
	}
	files = append(files, earlier...)
	d.put(files...)
	var killed []*swarm.Node
	for _, indexes := range [][]int{{0}, {1, 8, 16}, {2, 3, 4, 9, 10, 11, 17, 18, 19}} {
		holders, lossAt := d.holders(files[0]), time.Now()
		for _, index := range indexes {
			d.kill(holders[index])
			killed = append(killed, holders[index])
		}
		var held [][]*swarm.Node
		for _, f := range files {
			held = append(held, d.awaitHeld(f, lossAt, func(host *swarm.Node, _ int) bool { return slices.Contains(killed, host) }))
		}
		for i, f := range files { // Only now, or reading the large file's slots would use up the deadline of the others.
			d.wantOnDisks(f, held[i])
		}
	}
	if d.get(files...); d.status().Files != int64(len(files)) {
		t.Errorf("the swarm has %d files: one was sent again", d.status().Files)
	}
}
