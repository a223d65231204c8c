package slot

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

var widths = []int{1, 3, 7, 12, 100}

func TestEveryWidthEncodesAlike(t *testing.T) {
	for _, code := range []erasure.Code{rs(4, 6), must(erasure.NewCode(erasure.Lanes, 4, 8))} {
		want := encode(code, randomBytes(13*erasure.StripeSize+77))
		for _, width := range widths {
			visited, replayed := make([][]byte, code.N), file{bodies: make([][]byte, code.N)}
			for i := range visited {
				visited[i] = make([]byte, want.Layout().Body())
			}
			head := must(EncodeWide(Entry{Size: want.Size, Code: code}, bytes.NewReader(want.data), width, func(s *EncodedStripe) error {
				for i, body := range visited {
					copy(body[s.Number*int64(code.Block()):], s.AppendBlock(nil, i))
				}
				return s.Check()
			}))
			err := Replay(want.Entry, want.Tree, bytes.NewReader(want.data), width, AsBlocks(code, replayed.collect))
			if err != nil || !reflect.DeepEqual(head, want.Head) || !reflect.DeepEqual(visited, want.bodies) || !reflect.DeepEqual(replayed.bodies, want.bodies) {
				t.Errorf("%v, width %d: the head or the blocks differ: %v", code, width, err)
			}
		}
	}
}

func TestAWideReplayEmitsNothingFromAFaultOn(t *testing.T) {
	const faulty = 9
	f := encode(rs(4, 6), randomBytes(20*erasure.StripeSize))
	changed := bytes.Clone(f.data)
	changed[faulty*erasure.StripeSize] ^= 1
	for _, width := range widths {
		for want, data := range map[error][]byte{ErrNotContent: changed, io.ErrUnexpectedEOF: f.data[:faulty*erasure.StripeSize], io.ErrClosedPipe: f.data} {
			emitted := 0
			err := Replay(f.Entry, f.Tree, bytes.NewReader(data), width, func(*EncodedStripe) error {
				if emitted == faulty && want == io.ErrClosedPipe {
					return want
				}
				emitted++
				return nil
			})
			if !errors.Is(err, want) || emitted > faulty {
				t.Errorf("width %d: %v after %d stripes, want %v", width, err, emitted, want)
			}
		}
	}
}

func TestAWideEncodingEndsWhereverItsFileDoes(t *testing.T) {
	data := randomBytes(5 * erasure.StripeSize)
	for _, width := range widths {
		for size := 0; size < len(data); size += erasure.StripeSize {
			_, err := EncodeWide(Entry{Size: int64(len(data)), Code: rs(4, 6)}, bytes.NewReader(data[:size]), width, (*EncodedStripe).Check)
			if !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("width %d, %d bytes: %v", width, size, err)
			}
		}
	}
}

// startingDisk notes what it held whenever it was told to start a sync.
type startingDisk struct {
	disk
	started map[int64][]byte
}

func (d *startingDisk) StartSync(off, n int64) { d.started[off] = bytes.Clone(d.bytes[off:][:n]) }

// A range with a gap would be written twice, and in many pieces.
func TestOnlyFinishedRangesAreStartedOnTheirWayToTheDisk(t *testing.T) {
	for _, code := range []erasure.Code{rs(4, 6), must(erasure.NewCode(erasure.Lanes, 4, 8))} {
		f, d := encode(code, randomBytes((tileStripes+9)*erasure.StripeSize)), &startingDisk{started: map[int64][]byte{}}
		if err := Write(d, shelfStart, f.Head, 1, bytes.NewReader(f.bodies[1])); err != nil {
			t.Fatal(err)
		}
		var total int64
		for off, then := range d.started {
			if total += int64(len(then)); !bytes.HasPrefix(d.bytes[off:], then) {
				t.Errorf("%v: the range at %d was written to after its sync was started", code, off)
			}
		}
		if total < f.Layout().Body()*3/4 {
			t.Errorf("%v: only %d bytes of %d were started", code, total, f.Layout().Body())
		}
	}
}
