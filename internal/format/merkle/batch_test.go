package merkle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/blake3"
)

// jointSample is a good joint proof. Its root is by another library than the package's.
type jointSample struct {
	size  int64
	cells []int64
	proof []byte
	root  [HashSize]byte
}

func noise(random *rand.Rand, size int64) []byte {
	data := make([]byte, size)
	rand.NewChaCha8(Sum(fmt.Append(nil, random.Uint64()))).Read(data)
	return data
}

func newJointSample(data []byte, cells ...int64) jointSample {
	slices.Sort(cells)
	s := jointSample{size: int64(len(data)), cells: slices.Compact(cells), root: blake3.Sum256(data)}
	tree := NewTree(data)
	var proofs []byte
	for _, cell := range s.cells {
		proofs, _ = tree.AppendProof(proofs, cell)
	}
	s.proof, _ = AppendJoint(nil, s.size, s.cells, proofs)
	return s
}

func TestInABatchEachGoodProofLeadsToItsRootAndNoOtherDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 70 {
		batch := NewBatch()
		samples, roots, good := make([]jointSample, count), make([][HashSize]byte, count), make([]bool, count)
		for i := range samples {
			size := 1 + random.Int64N(CellSize<<random.IntN(9))
			if i%2 == 0 {
				size = Cells(size) * CellSize
			}
			cells := make([]int64, 1+random.IntN(4))
			for j := range cells {
				cells[j] = random.Int64N(Cells(size))
			}
			s, short := newJointSample(noise(random, size), cells...), false
			switch at := random.IntN(len(s.proof)); random.IntN(6) {
			case 0:
				s.proof[at] ^= 1 << random.IntN(8)
			case 1:
				s.proof, short = s.proof[:at], true
			default:
				good[i] = true
			}
			if rest, ok := batch.Add(&roots[i], size, s.cells, s.proof); ok == short || len(rest) > 0 {
				t.Fatalf("cells %v of %d bytes, cut short: %t. Got %t, with %d bytes over", s.cells, size, short, ok, len(rest))
			}
			samples[i] = s
		}
		batch.Finish()
		for i, s := range samples {
			if (roots[i] == s.root) != good[i] {
				t.Fatalf("proof %d of %d, of cells %v of %d bytes: good is %t, but it was judged otherwise", i, count, s.cells, s.size, good[i])
			}
		}
	}
}

func TestJobsGiveTheSameNodesTogetherAsOneByOne(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for round := range 400 {
		count, roots, ofCells := round/4%20, round&1 > 0, round&2 > 0
		jobs, nodes := make([]job, count), make([][HashSize]byte, count)
		for i := range jobs {
			if jobs[i] = (job{in: noise(random, 2*HashSize), out: &nodes[i]}); ofCells {
				jobs[i].in, jobs[i].cell = noise(random, int64(CellSize+i))[i:], random.Int64N(1<<random.IntN(50))
			}
		}
		hashMany(jobs, roots)
		together := slices.Clone(nodes)
		if hashEach(jobs, roots); !slices.Equal(together, nodes) {
			t.Fatalf("%d jobs (of cells: %t, roots: %t) gave other nodes", count, ofCells, roots)
		}
	}
}

// BenchmarkBatch checks a shelf's proofs.
func BenchmarkBatch(b *testing.B) {
	for _, size := range []int64{8 << 10, 128 << 10, 4 << 20} {
		b.Run(fmt.Sprintf("%dKiB", size>>10), func(b *testing.B) {
			random, samples, roots := rand.New(rand.NewPCG(5, 6)), [60]jointSample{}, [60][HashSize]byte{}
			for i := range samples {
				cell := random.Int64N(Cells(size) / 2)
				samples[i] = newJointSample(noise(random, size), cell, cell+Cells(size)/2)
			}
			for b.Loop() {
				batch := NewBatch()
				for i, s := range samples {
					batch.Add(&roots[i], size, s.cells, s.proof)
				}
				batch.Finish()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(samples)), "ns/proof")
		})
	}
}
