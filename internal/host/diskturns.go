package host

import (
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// diskTurns shares out the disk, as package link does the link. In a storm 80 rebuilders' reads may be under way,
// and a proof that waited behind them all for each of its own would miss the grace. See journal/hard-disks.md.
type diskTurns struct{ proofs, reads, repairs, sweeps, scrubs, background disk.Turns }

func newDiskTurns() diskTurns {
	return diskTurns{
		proofs:     make(disk.Turns, 16),
		reads:      make(disk.Turns, 6),
		repairs:    make(disk.Turns, 3), // enough to keep a disk at work
		sweeps:     make(disk.Turns, 1), // of those, so a reader or a proof waits behind at most one tile
		scrubs:     make(disk.Turns, 2), // the routine one, and one that a keeper has ordered
		background: make(disk.Turns, 1), // tags, and the reading that makes them
	}
}

func (t diskTurns) forChallenge(from rpc.Caller) disk.Turns {
	if from.Role == identity.Keeper {
		return t.proofs
	}
	return t.reads
}

// busy reports whether anybody but a scrub is waiting for the disk.
func (t diskTurns) busy() bool { return len(t.proofs)+len(t.reads)+len(t.repairs) > 0 }
