package host

import "github.com/ferrowood/holdfast/internal/rpc"

// A host is to stay under 256 MiB, whatever the number of its callers and files. So everything that
// holds memory has a limit. Under the default code, at 8 of 24, the limits are:
//
//	the program and its runtime                          30 MiB
//	connections from others    maxConns × 60 KiB         45
//	long reads                 96 turns × 560 KiB        53
//	short reads                32 turns × 260 KiB         8
//	reads for rebuilders       80 turns × 430 KiB        34
//	large uploads              maxUploads/3 × 1.1 MiB    36
//	answers to keepers         2 × maxProving × 10 KiB   20
//	rebuilds                   see package rebuild       24
//	connections to others      2 × maxIdle × 50 KiB      25
//	the index of files         see package shelf          8
//	operators' large messages  largeBudget               32
//
// A flood of any one kind stays well under 256 MiB, but all of them at once would come to 315, or 250 under the other codes.
// A stranger who stalls a request can make its connection cost about three times as much. See journal/a-hosts-memory.md.
const (
	// MemoryLimit is for the collector, in bytes. It would otherwise let garbage double the heap, and do far
	// worse while it is short of processor. The program's own pages come on top of it.
	MemoryLimit = 192 << 20

	// maxConns has room for every upload that is being taken, and for 300 readers to wait with two reads each.
	// More readers wait without a connection, and try again. Reads that are being served come on top.
	maxConns = 768
	// maxIdle connections are enough for the rebuilds under way. In a large swarm the next rebuild has other
	// helpers, and each idle connection costs memory at both ends.
	maxIdle = 256
	// largeBudget lets one caller have the longest message there is: a successor's proofs, of 16 MiB.
	largeBudget = 32 << 20
)

// readTurns says how many reads of each kind are served at once. Each kind has its own turns, so that package link, and
// not the size of a crowd, decides its share of the link. A few dozen reads fill any link.
var readTurns = map[rpc.Queue]int{
	{Class: rpc.Read, Short: true}: 32,
	{Class: rpc.Read}:              96,
	{Class: rpc.Repair}:            64,
	{Class: rpc.ExtraRepair}:       16,
}
