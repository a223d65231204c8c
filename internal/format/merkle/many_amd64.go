//go:build !purego

package merkle

import (
	"slices"

	"golang.org/x/sys/cpu"
	"lukechampine.com/blake3/guts"
)

const (
	// vectorWidth is how many jobs AVX2 does at once.
	vectorWidth = 8
	// leastForVector is the fewest that are quicker in a vector than one by one.
	leastForVector = 3
)

// hashMany does some jobs, which must be all of cells or all of pairs. The libraries' vector code is of no
// use here, since it takes only neighbouring cells of one tree. See journal/shorter-proofs.md.
func hashMany(jobs []job, roots bool) {
	for some := range slices.Chunk(jobs, vectorWidth) {
		if cpu.X86.HasAVX2 && len(some) >= leastForVector {
			hashVector(some, roots)
		} else {
			hashEach(some, roots)
		}
	}
}

func hashVector(jobs []job, roots bool) {
	var (
		size     = len(jobs[0].in)
		in       [vectorWidth]*byte
		out      [vectorWidth]*[HashSize]byte
		counters [2][vectorWidth]uint32
	)
	for i := range vectorWidth {
		j := &jobs[min(i, len(jobs)-1)] // Spare lanes repeat the last job.
		in[i], out[i] = &j.in[:size][0], j.out
		counters[0][i], counters[1][i] = uint32(j.cell), uint32(j.cell>>32)
	}
	var first, last uint32 = 0, guts.FlagParent
	if size == CellSize {
		first, last = guts.FlagChunkStart, guts.FlagChunkEnd
	}
	if roots {
		last |= guts.FlagRoot
	}
	compressAVX2(&out, &in, size, &counters, &guts.IV, first, last)
}

// compressAVX2 hashes size bytes, which must be whole blocks, of each input. The counters are the low words and
// then the high ones. The flags are those of the first block and of the last.
//
//go:noescape
func compressAVX2(out *[vectorWidth]*[HashSize]byte, in *[vectorWidth]*byte, size int, counters *[2][vectorWidth]uint32, iv *[8]uint32, firstFlags, lastFlags uint32)
