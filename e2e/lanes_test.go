package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// The first loss leaves every helper, the second needs some to stand in, and the third leaves too few.
func TestUnderTheLaneCodeAFileOfTwoTilesIsStoredRebuiltAndFetched(t *testing.T) {
	t.Parallel()
	d, files := startDev(t, swarm.Options{Hosts: n + 16, Deadline: deadline, Code: "lanes"}), someFiles(6, 33<<20+1, 300<<10, 1, 0)
	d.put(files...)
	var killed []*swarm.Node
	for _, indexes := range [][]int{{0}, {1, 8, 16}, {2, 3, 4, 9, 10, 11, 17, 18, 19}} {
		holders, lossAt := d.holders(files[0]), time.Now()
		for _, index := range indexes {
			d.kill(holders[index])
			killed = append(killed, holders[index])
		}
		for _, f := range files {
			d.awaitWhole(f, lossAt, func(host *swarm.Node, _ int) bool { return slices.Contains(killed, host) })
		}
	}
	d.get(files...)
}
