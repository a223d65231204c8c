package slot

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/zeebo/blake3"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// everyShape runs test on files around each boundary of the format, under codes
// whose blocks do and do not line up with the leaves of a slot's tree.
func everyShape(t *testing.T, test func(t *testing.T, f file)) {
	const stripe = erasure.StripeSize
	for _, code := range []erasure.Code{
		rs(8, 24), rs(1, 2), rs(2, 4), rs(3, 5), rs(10, 30), rs(16, 48), rs(43, 128),
		msr(8, 24, 15), msr(8, 24, 16), msr(8, 24, 19), msr(16, 48, 31), laned(8, 24, 16), laned(12, 32, 24), laned(1, 2, 1),
	} {
		for _, size := range []int{0, 1, 513, 8 << 10, 64 << 10, 128<<10 + 1, stripe - 1, stripe, stripe + 1, 3 * stripe, 9*stripe + 777} {
			t.Run(fmt.Sprintf("%v/%d", code, size), func(t *testing.T) { test(t, encode(code, randomBytes(size))) })
		}
	}
}

func TestHashesAreThoseOfAnotherBLAKE3(t *testing.T) {
	everyShape(t, func(t *testing.T, f file) {
		if f.CID != blake3.Sum256(f.data) {
			t.Error("the content ID is not the file's BLAKE3")
		}
		for i := range f.bodies {
			if body, _ := f.plainBody(i); f.Roots[i] != blake3.Sum256(body) || int64(len(body)) != f.Layout().Body() {
				t.Errorf("slot %d: root or length is not that of its %d bytes", i, len(body))
			}
		}
	})
}

func TestStoredSlotGivesBackWhatWasWritten(t *testing.T) {
	everyShape(t, func(t *testing.T, f file) {
		index := f.Code.N - 1
		d := f.shelve(t, index)
		if got := int64(len(d.bytes)) - shelfStart; got != f.Layout().Span() {
			t.Errorf("took %d bytes, and its span is %d", got, f.Layout().Span())
		}
		s := must(Open(d, shelfStart))
		if s.Entry != f.Entry || s.Index != index {
			t.Errorf("opened as slot %d of %+v", s.Index, s.Entry)
		}
		if body, _ := f.plainBody(index); !bytes.Equal(must(s.Head()).Encode(), f.Encode()) || !bytes.Equal(must(io.ReadAll(s.Body())), body) {
			t.Error("head or body changed")
		}
		if err := s.Verify(); err != nil {
			t.Error(err)
		}
		for seed := range byte(20) {
			proof := must(s.Prove(Seed{seed}, Align))
			if err := Check(f.Entry, index, Seed{seed}, Align, proof); err != nil || len(proof) > ProofSize(f.Entry) {
				t.Errorf("proof of %d bytes, of at most %d: %v", len(proof), ProofSize(f.Entry), err)
			}
		}
	})
}

func TestLastKProvedSlotsGiveAnyRangeBack(t *testing.T) {
	everyShape(t, func(t *testing.T, f file) {
		l, code := f.Layout(), f.Code
		from, to := l.Stripes()/3, l.Stripes()
		readers := map[int]*ProvedReader{}
		for i := code.N - code.K; i < code.N; i++ {
			var stream bytes.Buffer
			if err := must(Open(f.shelve(t, i), shelfStart)).WriteProved(&stream, from, to); err != nil {
				t.Fatal(err)
			}
			readers[i] = NewProvedReader(&stream, f.Head, i, from, to)
		}
		verifier := must(NewVerifier(f.Entry, f.Tree))
		for stripe := from; stripe < to; stripe++ {
			blocks := make([][]byte, code.N)
			for i, r := range readers {
				blocks[i] = must(r.Next(nil))
			}
			offset, length, _, _ := l.Stripe(stripe)
			got := must(l.Decode(nil, stripe, blocks)).Data()
			if err := verifier.Check(stripe, got); err != nil || !bytes.Equal(got, f.data[offset:][:length]) {
				t.Fatalf("stripe %d came back changed: %v", stripe, err)
			}
		}
		if _, err := readers[code.N-1].Next(nil); err != io.EOF {
			t.Errorf("after the last block: %v", err)
		}
	})
}

func TestSlotIsRebuiltFromShares(t *testing.T) {
	everyShape(t, func(t *testing.T, f file) {
		l, coder, target, d := f.Layout(), must(erasure.For(f.Code)), f.Code.N-1, new(disk)
		w := must(Key{}.NewWriter(d, shelfStart, f.Head, target))
		for stripe := range l.Stripes() {
			_, _, offset, length := l.Stripe(stripe)
			shares, block := make([][]byte, f.Code.N), make([]byte, length)
			for i := target - f.Code.D; i < target; i++ {
				shares[i] = make([]byte, coder.ShareSize(length))
				if err := coder.Share(shares[i], f.bodies[i][offset:][:length], i, target); err != nil {
					t.Fatal(err)
				}
			}
			if err := coder.Regenerate(block, shares, target); err != nil {
				t.Fatal(err)
			}
			must(w.Write(block))
		}
		if err := w.Close(); err != nil || !bytes.Equal(d.bytes, f.shelve(t, target).bytes) {
			t.Errorf("the slot came back changed: %v", err)
		}
	})
}

func TestSmallestSlotTakesThreeBlocksAndOneRead(t *testing.T) {
	f := encode(rs(8, 24), randomBytes(64<<10))
	d := f.shelve(t, 0)
	must(must(Open(d, shelfStart)).Prove(Seed{1}, 0))
	if f.Layout().Span() != 12<<10 || d.reads != 1 {
		t.Errorf("%d bytes, %d reads", f.Layout().Span(), d.reads)
	}
}

func TestEncodeRefusesWhatItCannotFinish(t *testing.T) {
	if _, err := Encode(rs(8, 24), nil, MaxFileSize+1, nil); !errors.Is(err, ErrTooLarge) {
		t.Errorf("a file that is too large: %v", err)
	}
	shrunk := bytes.NewReader(make([]byte, erasure.StripeSize))
	if _, err := Encode(rs(8, 24), shrunk, erasure.StripeSize+1, nil); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("a file that shrank: %v", err)
	}
}

func TestParseContentIDRefusesOtherKindsOfCID(t *testing.T) {
	digest := make([]byte, 32)
	for _, text := range []string{
		"", "bafkr4i", ContentID{}.String() + "a", strings.Repeat("z", 1000),
		cid.NewCidV1(cid.Raw, must(multihash.Encode(digest, multihash.SHA2_256))).String(),
		cid.NewCidV1(cid.DagCBOR, must(multihash.Encode(digest, multihash.BLAKE3))).String(),
		cid.NewCidV1(cid.Raw, must(multihash.Encode(digest[:20], multihash.BLAKE3))).String(),
	} {
		if id, err := ParseContentID(text); err == nil {
			t.Errorf("%q parsed as %v", text, id)
		}
	}
}
