package forecast

import "github.com/ferrowood/holdfast/internal/format/settings"

// A disk's work is counted in the bytes that it could have read meanwhile. The counts of
// seeks, and the inefficiency, are as measured in journal/where-the-time-goes.md.
const (
	// seekBytes gives a disk of 150 MB a second its 150 seeks. It undersells one that does not spin.
	seekBytes = 1e6
	// proofSeeks is for one slot in a period. In a storm a large one takes up to three, and the others share theirs.
	proofSeeks = 1.4
	// shelfSeeks is for a shelf's head and packing list in a period, unless the system has them in its cache.
	shelfSeeks = 2
	// otherWork is the share of a disk that readers, scrubs and inventories take in a storm.
	otherWork = 0.1
	// A helper makes slotSeeks for each slot, and one more for each laneBytes of shares: a tile's, at 8 of 24.
	slotSeeks, laneBytes = 1.5, 336e3
	// diskInefficiency is how much longer than its disks' floor a storm takes. Each batch waits for the fullest of its helpers' disks.
	diskInefficiency = 1.13
)

// diskWork returns what the hosts' disks must do. Hosts read small slots together, so neither proofs nor shares cost more than reading whole slots would.
func diskWork(network settings.Network, h Holdings) work {
	bytes, slots, reads := float64(h.Bytes), float64(h.Slots), float64(h.Reads)
	proofs := min((slots*proofSeeks+float64(h.Shelves)*shelfSeeks)*seekBytes, bytes) / network.ProofPeriod().Seconds()
	seeks := float64(h.HelperSlots)*slotSeeks + float64(h.Shares)/laneBytes
	helping, writing := min(reads+seeks*seekBytes, max(reads, float64(h.HelperBytes))), bytes
	outages := (helping + writing) * h.outageRate(network.Deadline)
	return work{storm: diskInefficiency * stormLoad * (helping + writing) / (1 - otherWork), steady: (proofs + outages) / (1 - otherWork)}
}
