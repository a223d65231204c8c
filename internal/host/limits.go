package host

import "github.com/ferrowood/holdfast/internal/rpc"

// A host is to stay under 256 MiB, whatever the number of its callers and files. So everything that
// holds memory has a limit. Under the default code, at 8 of 24, the limits are:
//
//	the program and its runtime                          30 MiB
//	connections from others    maxConns × 60 KiB         38
//	long reads                 48 turns × 560 KiB        26
//	short reads                24 turns × 260 KiB         6
//	reads for rebuilders       64 turns × 430 KiB        27
//	uploads, and relaying      maxUploads/3 × 1.1 MiB    30
//	answers to keepers         2 × maxProving × 10 KiB   15
//	rebuilds                   see package rebuild       24
//	connections to others      2 × maxIdle × 50 KiB      19
//	the index of files         see package shelf          8
//	operators' large messages  largeBudget               32
//
// All of them at once come to 255 MiB. Rebuilds may borrow 22 of the uploads' 30, while no upload waits. A stranger who stalls a
// request can make its connection cost about three times as much, which fits only without the other floods (B1704). See journal/a-hosts-memory.md.
const (
	// MemoryLimit is for the collector, in bytes. It would otherwise let garbage double the heap, and do far
	// worse while it is short of processor. The program's own pages come on top of it.
	MemoryLimit = 192 << 20

	// maxConns has room for every upload that is being taken, and for 280 readers to wait with two reads each.
	// More readers wait without a connection, and try again. Reads that are being served come on top.
	maxConns = 640
	// maxIdle connections are enough for the rebuilds under way. In a large swarm the next rebuild has other
	// helpers, and each idle connection costs memory at both ends.
	maxIdle = 192
	// largeBudget lets one caller have the longest message there is: a successor's proofs, of 16 MiB.
	largeBudget = 32 << 20
)

// readTurns says how many reads of each kind are served at once. Each kind has its own turns, so that package link, and
// not the size of a crowd, decides its share of the link. A few dozen reads fill any link.
var readTurns = map[rpc.Queue]int{
	{Class: rpc.Read, Short: true}: 24,
	{Class: rpc.Read}:              48,
	{Class: rpc.Repair}:            48,
	{Class: rpc.ExtraRepair}:       16,
	{Class: rpc.Background}:        4,
}
