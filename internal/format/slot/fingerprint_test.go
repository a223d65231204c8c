package slot

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// batchSizes have an empty file, short last stripes, and more stripes than make one run.
var batchSizes = []int{1000, 0, (erasure.FingerprintRun+1)*erasure.StripeSize + 70_000, erasure.StripeSize, 1000}

var fingerprintCodes = []erasure.Code{rs(4, 5), msr(4, 8, 7), laned(4, 9, 6)}

func encodeBatch(code erasure.Code) (files []file) {
	for _, size := range batchSizes {
		files = append(files, encode(code, randomBytes(size)))
	}
	return files
}

func (f file) block(index int, stripe int64) []byte {
	_, _, at, length := f.Layout().Stripe(stripe)
	return f.bodies[index][at:][:length]
}

func fingerprints(files []file, seed Seed) [][]byte {
	sums := make([][]byte, files[0].Code.N)
	for i := range sums {
		printer := NewFingerprinter(files[0].Code, seed)
		for _, f := range files {
			for stripe := range f.Layout().Stripes() {
				must(0, printer.AddBlock(f.Layout(), stripe, f.block(i, stripe)))
			}
		}
		sums[i] = printer.Sum()
	}
	return sums
}

func TestFingerprintsAgreeOnlyIfEverySlotIsRight(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, code := range fingerprintCodes {
		files := encodeBatch(code)
		if !code.IsCodeword(fingerprints(files, Seed{1})) || !code.IsCodeword(fingerprints(files[1:2], Seed{1})) {
			t.Errorf("%v: the fingerprints of right slots disagree", code)
		}
		wantRefused := func(what string, flipped ...*byte) {
			for _, b := range flipped {
				*b ^= 1
				defer func() { *b ^= 1 }()
			}
			if code.IsCodeword(fingerprints(files, Seed{byte(rng.Uint32())})) {
				t.Errorf("%v: wrong bits %s have passed", code, what)
			}
		}
		for _, f := range files {
			for stripe := range f.Layout().Stripes() {
				var flipped []*byte
				at := rng.IntN(len(f.block(0, stripe)))
				for _, index := range rng.Perm(code.N)[:1+rng.IntN(code.N-code.K)] {
					flipped = append(flipped, &f.block(index, stripe)[at])
				}
				wantRefused(fmt.Sprintf("in stripe %d of %d bytes", stripe, f.Size), flipped...)
			}
		}
		// Two like errors would cancel if they had the same factors.
		first := files[2].block(1, 0)
		wantRefused("in two files", &files[0].block(1, 0)[0], &files[4].block(1, 0)[0])
		wantRefused("in two runs", &first[0], &files[2].block(1, erasure.FingerprintRun)[0])
		wantRefused("in two stripes", &first[0], &files[2].block(1, 1)[0])
		wantRefused("in two chunks", &first[0], &first[512])
		wantRefused("in two vectors", &first[0], &first[64])
		wantRefused("in two bytes", &first[0], &first[1])
	}
}

func fingerprintOnShelf(printer *Fingerprinter, s *Stored, check bool) (err error) {
	for stripe := int64(0); err == nil && stripe < s.Entry.Layout().Stripes(); {
		stripe, err = printer.AddRun(s, stripe, check)
	}
	return err
}

func TestAHostAndAClientMakeTheSameFingerprint(t *testing.T) {
	const index = 3
	for _, code := range fingerprintCodes {
		files := encodeBatch(code)
		for _, check := range []bool{false, true} {
			printer := NewFingerprinter(code, Seed{7})
			for _, f := range files {
				must(0, fingerprintOnShelf(printer, must(Open(f.shelve(t, index), shelfStart)), check))
			}
			if !bytes.Equal(printer.Sum(), fingerprints(files, Seed{7})[index]) {
				t.Errorf("%v, check %v: they differ", code, check)
			}
		}
	}
}

func TestACheckedFingerprintFindsRot(t *testing.T) {
	f := encode(rs(2, 4), randomBytes(100_000))
	d := f.shelve(t, 0)
	d.bytes[shelfStart+f.Layout().BodyAt()+40_000] ^= 1
	if err := fingerprintOnShelf(NewFingerprinter(f.Code, Seed{}), must(Open(d, shelfStart)), true); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

// BenchmarkFingerprint counts bytes of one slot.
func BenchmarkFingerprint(b *testing.B) {
	for _, size := range []int{1 << 10, 64 << 10, erasure.StripeSize, 32 << 20} {
		f := encode(must(erasure.NewCode(erasure.Lanes, 8, 24)), randomBytes(size))
		stored := must(Open(f.shelve(b, 9), shelfStart))
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			b.SetBytes(f.Layout().Body())
			for b.Loop() {
				printer := NewFingerprinter(f.Code, Seed{1})
				must(0, fingerprintOnShelf(printer, stored, false))
				printer.Sum()
			}
		})
	}
}
