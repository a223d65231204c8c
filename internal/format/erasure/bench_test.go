package erasure

import (
	"fmt"
	"testing"
)

func eachCode(b *testing.B, bench func(b *testing.B, s stripe, size int)) {
	for _, c := range []Code{rs(8, 24), msr(8, 24, 15), msr(8, 24, 16), msr(8, 24, 19), rs(16, 48), msr(16, 48, 31), laned(8, 24, 16), laned(12, 32, 24)} {
		for _, size := range []int{StripeSize, 64 << 10} {
			b.Run(fmt.Sprintf("%v/%dKiB", c, size>>10), func(b *testing.B) {
				b.ReportAllocs()
				bench(b, newStripe(c, size), size)
			})
		}
	}
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkEncode counts bytes of the file.
func BenchmarkEncode(b *testing.B) {
	eachCode(b, func(b *testing.B, s stripe, size int) {
		b.SetBytes(int64(size))
		for b.Loop() {
			check(b, s.Encode(s.blocks, s.data))
		}
	})
}

// BenchmarkIsCodeword counts bytes of the file.
func BenchmarkIsCodeword(b *testing.B) {
	eachCode(b, func(b *testing.B, s stripe, size int) {
		b.SetBytes(int64(size))
		for b.Loop() {
			s.Code.IsCodeword(s.blocks)
		}
	})
}

// manySubsets is far more than are cached: it stands for small files, each on
// hosts of its own. One subset stands for the stripes of a large file.
const manySubsets = 4096

// BenchmarkDecode counts bytes of the file.
func BenchmarkDecode(b *testing.B) {
	eachCode(b, func(b *testing.B, s stripe, size int) {
		for _, lost := range []int{1, 2, s.K / 2, s.K} {
			for _, subsets := range []int{1, manySubsets} {
				b.Run(fmt.Sprintf("lost=%d/subsets=%d", lost, subsets), func(b *testing.B) {
					b.SetBytes(int64(size))
					benchDecode(b, s, lost, subsets)
				})
			}
		}
	})
}

func benchDecode(b *testing.B, s stripe, lost, subsets int) {
	absent := make([][]int, subsets)
	for i := range absent {
		absent[i] = s.rng.Perm(s.K)[:lost]
		for _, j := range s.rng.Perm(s.N - s.K)[lost:] {
			absent[i] = append(absent[i], s.K+j)
		}
	}
	blocks := make([][]byte, s.N)
	for i := 0; b.Loop(); i++ {
		copy(blocks, s.blocks)
		for _, j := range absent[i%subsets] {
			blocks[j] = blocks[j][:0]
		}
		check(b, s.Decode(s.data, blocks))
	}
}

// BenchmarkShare counts bytes that the helper reads.
func BenchmarkShare(b *testing.B) {
	eachCode(b, func(b *testing.B, s stripe, _ int) {
		dst := make([]byte, s.ShareSize(len(s.blocks[0])))
		b.SetBytes(int64(len(s.blocks[0])))
		for b.Loop() {
			check(b, s.Share(dst, s.blocks[0], 0, s.N-1))
		}
	})
}

// BenchmarkRegenerate counts bytes that are rebuilt.
func BenchmarkRegenerate(b *testing.B) {
	eachCode(b, func(b *testing.B, s stripe, _ int) {
		order, dst := s.rng.Perm(s.N), make([]byte, len(s.blocks[0]))
		shares := s.shares(order[1:1+s.D], order[0])
		b.SetBytes(int64(len(dst)))
		for b.Loop() {
			check(b, s.Regenerate(dst, shares, order[0]))
		}
	})
}

// BenchmarkFetch decodes as a fetch from far hosts does: from trimmed blocks, whose hosts change after so many stripes.
func BenchmarkFetch(b *testing.B) {
	for _, stripes := range []int{1, 8, 1000} {
		b.Run(fmt.Sprint("stripes=", stripes), func(b *testing.B) {
			s := newStripe(laned(8, 24, 16), StripeSize)
			room, blocks := make([]byte, s.K*len(s.blocks[0])), [][]byte(nil)
			b.SetBytes(StripeSize)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if i%stripes == 0 { // The bytes do not matter to the time.
					blocks = make([][]byte, s.N)
					for trim, a := range s.rng.Perm(s.N)[:s.K] {
						blocks[a] = s.blocks[a][trim*s.ShareSize(len(s.blocks[a])):]
					}
				}
				whole, err := s.Coder.(Trimmer).Untrim(room, blocks)
				check(b, err)
				check(b, s.Decode(s.data, whole))
			}
		})
	}
}
