package slot

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

func numberedSeed(i int) (seed Seed) {
	binary.LittleEndian.PutUint64(seed[:], uint64(i))
	return seed
}

func TestAnAbridgedProofLeadsToItsSlotsRootAndNoSpoiledOneDoes(t *testing.T) {
	const index = 1
	for _, size := range []int{0, 1, 2048, 2050, 6000, 70_000, 600_000, 70 << 20} { // The last has three cells.
		f := encode(rs(2, 3), randomBytes(size))
		stored := must(Open(f.shelve(t, index), shelfStart))
		for i := range 50 {
			seed := numberedSeed(i)
			passes := func(proof []byte) bool {
				root, err := AbridgedRoot(f.Entry, index, seed, 0, proof)
				return err == nil && root == f.Roots[index]
			}
			proof := Abridge(f.Entry, index, seed, 0, must(stored.Prove(seed, 0)))
			if !passes(proof) {
				t.Fatalf("%d bytes, seed %d: a good proof failed", size, i)
			} else if passes(nil) || passes(proof[:len(proof)-1]) || passes(append(proof, 0)) {
				t.Fatalf("%d bytes, seed %d: a proof of another length passed", size, i)
			}
			for at := i % 31; at < len(proof); at += 31 {
				if proof[at]++; passes(proof) {
					t.Fatalf("%d bytes, seed %d: it passed with byte %d spoiled", size, i, at)
				}
				proof[at]--
			}
		}
	}
}

// targetFileSize is quantile q of the target's mix: a power law from 64 KiB to 4 GiB, with a mean of 33 MB.
func targetFileSize(q float64) int64 {
	const exponent = -0.4039
	least, most := math.Pow(64<<10, exponent), math.Pow(4<<30, exponent)
	return int64(math.Pow(least-q*(least-most), 1/exponent))
}

// seekCounter is a blank disk. A seek is a read of a new block that goes back, or skips over 128 KiB.
type seekCounter struct {
	read  map[int64]bool
	last  int64
	seeks int
}

func (d *seekCounter) ReadAt(p []byte, at int64) (int, error) {
	for block := at / Align; block*Align < at+int64(len(p)); block++ {
		if !d.read[block] {
			if len(d.read) == 0 || block < d.last || (block-d.last-1)*Align > 128<<10 {
				d.seeks++
			}
			d.read[block], d.last = true, block
		}
	}
	return len(p), nil
}

// At the limits, proofs take 29 of the 32 Gbit/s that the target's keepers have, and 55 seeks a second on each host.
func TestWhatAProofCostsAtTheTarget(t *testing.T) {
	const (
		files, partSize = 20_000, 256 << 20
		framing         = 40 // for each slot, as measured on a real host's connection
	)
	code := must(erasure.NewCode(erasure.Lanes, 8, 24))
	var slots, full, abridged, estimated, seeks float64
	for i := range files {
		for left := targetFileSize((float64(i) + 0.5) / files); left > 0; left -= partSize {
			e, disk, seed := Entry{Code: code, Size: min(left, partSize)}, &seekCounter{read: map[int64]bool{}}, numberedSeed(int(slots))
			front := make([]byte, frontSize)
			disk.ReadAt(front, 0)
			if l := e.Layout(); l.Span() > frontSize {
				front = front[:min(frontSize, l.bodyAt())]
			}
			proof := must((&Stored{Entry: e, shelf: disk, front: front}).prove(challenge{seed: seed}))
			slots, full, seeks = slots+1, full+float64(len(proof)), seeks+float64(disk.seeks)
			abridged, estimated = abridged+float64(len(Abridge(e, 0, seed, 0, proof))), estimated+RoutineProofSize(e)
		}
	}
	routine := (full + (FullEvery-1)*abridged) / FullEvery
	t.Logf("%.2f slots a file; for each, %.0f bytes in full, %.0f abridged, %.0f on the wire, and %.2f seeks", slots/files, full/slots, abridged/slots, routine/slots+framing, seeks/slots)
	if routine/slots+framing > 2800 || seeks/slots > 1.7 {
		t.Error("want at most 2,800 bytes on the wire, and 1.7 seeks")
	}
	if estimated < routine || estimated > 1.03*routine {
		t.Errorf("the estimate is %.0f bytes", estimated/slots)
	}
}
