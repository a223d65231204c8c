package promises

import (
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Full returns a run with every kind of fault. Its rates give half as much
// again as it needs, since nothing is stored while the keepers are away.
func Full() Options {
	return Options{
		Swarm: swarm.Options{
			Hosts: 48, K: 8, N: 24, Deadline: 30 * time.Second,
			Link: 100 * unit.Mbit, ShelfSize: 256 * unit.KiB, // about 30 files a group
			PartSize: 4 * unit.MiB, // The faults' own files stay whole.
		},
		Stores: 10, Fetches: 45, Flood: 300, InParts: 2,
		Least: record.Least{Deadlines: 5, Stores: 1000, Fetches: 5000},
	}
}

// Short returns a run of a minute that two cores can carry.
func Short() Options {
	faults, err := Choose([]string{
		"host-kill", "host-pause-short", "host-cut-long", "host-empty-disk", "brink",
		"liar-delete-one", "liar-garble", "client-hollow", "client-false-file", "intruder", "keeper-restart-all",
	})
	if err != nil {
		panic(err)
	}
	return Options{
		Swarm:  swarm.Options{Hosts: 16, Keepers: 1, K: 3, N: 8, Deadline: 20 * time.Second, ShelfSize: 256 * unit.KiB},
		Faults: faults, Stores: 5, Fetches: 25, Flood: 300,
		Least: record.Least{Deadlines: 3, Stores: 200, Fetches: 1000},
	}
}
