package slot

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

func verify(d *disk) error {
	s, err := Open(d, shelfStart)
	if err != nil {
		return err
	}
	return s.Verify()
}

func isLoss(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, ErrAbsent) }

// noticed challenges the slot on d until one of the given number of proofs fails.
func noticed(d *disk, challenges int) bool {
	s, err := Open(d, shelfStart)
	for i := 0; err == nil && i < challenges; i++ {
		_, err = s.Prove(Seed{byte(i), byte(i >> 8)}, 0)
	}
	return isLoss(err)
}

func TestScrubAndChallengesEachFindAnyChangedByte(t *testing.T) {
	f := encode(rs(8, 24), randomBytes(erasure.StripeSize+5000))
	d, l := f.shelve(t, 9), f.Layout()
	if noticed(d, 500) {
		t.Fatal("a good slot failed")
	}
	for at := int64(0); at < l.bodyAt()+l.Body(); at++ {
		if at > l.bodyAt() && at%97 != 0 {
			continue
		}
		d.bytes[shelfStart+at] ^= 1
		if err := verify(d); !isLoss(err) {
			t.Errorf("byte %d: the scrub gave %v", at, err)
		}
		if !noticed(d, 500) {
			t.Errorf("byte %d: no challenge failed", at)
		}
		d.bytes[shelfStart+at] ^= 1
	}
}

// zeroes is an endless file.
type zeroes struct{}

func (zeroes) Read(p []byte) (int, error) { clear(p); return len(p), nil }

// Only a file of more than 128 MiB has a tree that needs its own outboard.
func TestLongTreeIsChallengedThroughout(t *testing.T) {
	f := file{bodies: make([][]byte, 1)}
	f.Head = must(Encode(rs(16, 17), zeroes{}, 130<<20, nil))
	f.bodies[0] = make([]byte, f.Layout().Body())
	d, l := f.shelve(t, 0), f.Layout()
	if err := verify(d); err != nil || noticed(d, 200) {
		t.Fatalf("a good slot failed: %v", err)
	}
	for _, at := range []int64{l.treeAt(), l.treeOutboardAt() - 1, l.treeOutboardAt(), l.bodyOutboardAt() - 1} {
		d.bytes[shelfStart+at] ^= 1
		if !isLoss(verify(d)) || !noticed(d, 200) {
			t.Errorf("damage at %d went unnoticed", at)
		}
		d.bytes[shelfStart+at] ^= 1
	}
}

func TestShelfThatIsCutShortIsALoss(t *testing.T) {
	f := encode(rs(8, 24), randomBytes(erasure.StripeSize+5000))
	whole, l := f.shelve(t, 0).bytes, f.Layout()
	for _, length := range []int64{0, 20, headAt, rootsAt, l.treeAt(), l.bodyAt(), l.bodyAt() + l.Body() - 1} {
		d := &disk{bytes: whole[:shelfStart+length]}
		if err := verify(d); !isLoss(err) || !noticed(d, 500) {
			t.Errorf("cut at %d: %v", length, err)
		}
	}
}

func TestProofAnswersOneChallengeOnly(t *testing.T) {
	const index, offset = 3, Align
	f, seed := encode(rs(8, 24), randomBytes(3<<20)), Seed{1}
	proof := must(must(Open(f.shelve(t, index), shelfStart)).Prove(seed, offset))
	resized, renamed := f.Entry, f.Entry
	resized.Size--
	renamed.CID[0]++
	for name, err := range map[string]error{
		"seed":       Check(f.Entry, index, Seed{2}, offset, proof),
		"index":      Check(f.Entry, index+1, seed, offset, proof),
		"offset":     Check(f.Entry, index, seed, 0, proof),
		"size":       Check(resized, index, seed, offset, proof),
		"content ID": Check(renamed, index, seed, offset, proof),
		"length":     Check(f.Entry, index, seed, offset, append(slices.Clone(proof), 0)),
	} {
		if !errors.Is(err, ErrBadProof) {
			t.Errorf("with another %s: %v", name, err)
		}
	}
	for at := range proof {
		changed := slices.Clone(proof)
		changed[at] ^= 0x10
		if Check(f.Entry, index, seed, offset, changed) == nil || Check(f.Entry, index, seed, offset, proof[:at]) == nil {
			t.Fatalf("passed though changed or cut at byte %d", at)
		}
	}
}

func TestFailedWriteLeavesNoSlotAndSparesItsNeighbour(t *testing.T) {
	f := encode(rs(2, 4), randomBytes(100_000))
	body := f.bodies[2]
	otherHead := f.Head
	otherHead.Roots = slices.Clone(f.Roots)
	otherHead.Roots[2] = f.Roots[3]
	for name, write := range map[string]func(*disk) error{
		"another slot's body":  func(d *disk) error { return Write(d, 0, f.Head, 2, bytes.NewReader(f.bodies[3])) },
		"a head made to match": func(d *disk) error { return Write(d, 0, otherHead, 2, bytes.NewReader(f.bodies[3])) },
		"no such index":        func(d *disk) error { return Write(d, 0, f.Head, 4, bytes.NewReader(body)) },
		"a short body":         func(d *disk) error { return Write(d, 0, f.Head, 2, bytes.NewReader(body[:len(body)-1])) },
		"a long body": func(d *disk) error {
			w := must(Key{}.NewWriter(d, 0, f.Head, 2))
			w.Write(body)
			w.Write(make([]byte, 2*Align))
			return w.Close()
		},
	} {
		d := new(disk)
		if err := write(d); err == nil || errors.Is(err, io.EOF) {
			t.Errorf("%s: %v", name, err)
		}
		if _, err := Open(d, 0); !errors.Is(err, ErrAbsent) || int64(len(d.bytes)) > f.Layout().Span() {
			t.Errorf("%s: wrote %d bytes, and opening gave %v", name, len(d.bytes), err)
		}
	}
}

func TestSlotIsNotFoundAtAnotherPosition(t *testing.T) {
	d := encode(rs(2, 4), randomBytes(100)).shelve(t, 0)
	if _, err := Open(&disk{bytes: d.bytes[Align:]}, shelfStart-Align); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

type brokenDisk struct{}

func (brokenDisk) ReadAt([]byte, int64) (int, error) { return 0, iotest.ErrTimeout }

func TestFailedReadIsNoVerdict(t *testing.T) {
	if _, err := Open(brokenDisk{}, 0); !errors.Is(err, iotest.ErrTimeout) || isLoss(err) {
		t.Error(err)
	}
}

func TestProvedReaderGoesOnPastABadBlock(t *testing.T) {
	f := encode(rs(8, 24), randomBytes(3*erasure.StripeSize))
	d, block := f.shelve(t, 20), f.Code.Block()
	s := must(Open(d, shelfStart))
	d.bytes[int(s.BodyAt())+block] ^= 1
	var stream bytes.Buffer
	if err := s.WriteProved(&stream, 0, 3); err != nil {
		t.Fatal(err)
	}
	r := NewProvedReader(&stream, f.Head, 20, 0, 3)
	for i, want := range []error{nil, ErrDamaged, nil, io.EOF} {
		got, err := r.Next(nil)
		if !errors.Is(err, want) || err == nil && !bytes.Equal(got, f.bodies[20][i*block:][:block]) || err != nil && got != nil {
			t.Errorf("block %d: %d bytes and %v, want %v", i, len(got), err, want)
		}
	}
}

func TestVerifierRefusesAllButTheContent(t *testing.T) {
	const stripe = erasure.StripeSize
	f, other := encode(rs(8, 24), randomBytes(2*stripe+10)), encode(rs(8, 24), randomBytes(2*stripe+11))
	sized := func(size int64) Entry { return Entry{CID: f.CID, Code: f.Code, Size: size} }
	v, shortened := must(NewVerifier(f.Entry, f.Tree)), must(NewVerifier(sized(f.Size-1), f.Tree))
	refusal := func(_ *Verifier, err error) error { return err }
	for name, err := range map[string]error{
		"another file's tree":       refusal(NewVerifier(f.Entry, other.Tree)),
		"no tree":                   refusal(NewVerifier(f.Entry, nil)),
		"a claim that it is empty":  refusal(NewVerifier(sized(0), nil)),
		"a claim that it is short":  must(NewVerifier(sized(10), nil)).Check(0, f.data[:10]),
		"a claim of one byte less":  shortened.Check(2, f.data[2*stripe:f.Size-1]),
		"another file's stripe":     v.Check(0, other.data[:stripe]),
		"a stripe in another place": v.Check(1, f.data[:stripe]),
		"a stripe past the end":     v.Check(3, nil),
	} {
		if !errors.Is(err, ErrNotContent) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// A host that deletes data can keep its hashes, so only the cells that are drawn count.
func TestEveryChallengeDrawsACellOfAnyRunThatIsLongEnough(t *testing.T) {
	for _, size := range []int64{1, 2050, 5000, 64 << 10, 1 << 20, 33_333_333, 100 << 20, MaxFileSize} {
		e := Entry{Code: rs(2, 4), Size: size}
		l := e.Layout()
		cells := merkle.Cells(l.Body())
		parts := max(2, min(16, 1+l.Body()>>24))
		for seed := range byte(200) {
			drawn := slices.Sorted(slices.Values(challenge{seed: Seed{seed}}.appendBodyCells(nil, l)))
			for i, cell := range append(drawn[1:], drawn[0]+cells) {
				if missed := cell - drawn[i] - 1; missed*parts >= cells {
					t.Fatalf("a file of %d bytes: %d cells in a row are missed, of %d", size, missed, cells)
				}
			}
		}
	}
}

func TestEveryChallengeFindsTheLossOfHalfASlot(t *testing.T) {
	f := encode(rs(2, 4), randomBytes(1<<20))
	body := f.Layout().Body()
	for _, from := range []int64{0, body / 5, body / 2} {
		d := f.shelve(t, 1)
		stored := must(Open(d, shelfStart))
		clear(d.bytes[stored.BodyAt()+from:][:body/2])
		for seed := range byte(100) {
			if _, err := stored.Prove(Seed{seed}, 0); !errors.Is(err, ErrDamaged) {
				t.Fatalf("with the half from %d gone, seed %d gives: %v", from, seed, err)
			}
		}
	}
}
