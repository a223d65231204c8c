package slot

import (
	"bytes"
	"fmt"
	"testing"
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
