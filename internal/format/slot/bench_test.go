package slot

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

var benchSizes = []int{64 << 10, 256 << 10, 32 << 20}

func eachSize(b *testing.B, bench func(b *testing.B, f file)) {
	for _, size := range benchSizes {
		b.Run(fmt.Sprintf("%dKiB", size>>10), func(b *testing.B) {
			b.ReportAllocs()
			bench(b, encode(rs(8, 24), randomBytes(size)))
		})
	}
}

func BenchmarkEncode(b *testing.B) {
	eachSize(b, func(b *testing.B, f file) {
		b.SetBytes(f.Size)
		for b.Loop() {
			must(Encode(f.Code, bytes.NewReader(f.data), f.Size, nil))
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	eachSize(b, func(b *testing.B, f file) {
		d := f.shelve(b, 9)
		b.SetBytes(f.Layout().Body())
		for b.Loop() {
			if err := Write(d, shelfStart, f.Head, 9, bytes.NewReader(f.bodies[9])); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkOpenAndProve(b *testing.B) {
	eachSize(b, func(b *testing.B, f file) {
		d := f.shelve(b, 9)
		for offset := int64(0); b.Loop(); offset += Align {
			must(must(Open(d, shelfStart)).Prove(Seed{}, offset))
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	eachSize(b, func(b *testing.B, f file) {
		proof := must(must(Open(f.shelve(b, 9), shelfStart)).Prove(Seed{}, 0))
		for b.Loop() {
			if err := Check(f.Entry, 9, Seed{}, 0, proof); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "proofs/s")
		b.ReportMetric(float64(len(proof)), "B/proof")
	})
}

// BenchmarkServe is a host's work for a reader's batch of eight stripes.
func BenchmarkServe(b *testing.B) {
	for _, code := range []erasure.Code{msr(8, 24, 16), laned(8, 24, 16)} {
		b.Run(code.Kind.String(), func(b *testing.B) {
			d := encode(code, randomBytes(32<<20)).shelve(b, 9)
			b.ReportAllocs()
			b.SetBytes(erasure.StripeSize)
			for from := int64(0); b.Loop(); from = (from + 8) % 128 {
				for block, err := range must(Open(d, shelfStart)).Blocks(from, from+8) {
					must(block, err)
				}
			}
		})
	}
}
