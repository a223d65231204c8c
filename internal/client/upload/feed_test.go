package upload

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestAFeedReusesNoPieceThatIsStillBeingRead(t *testing.T) {
	for _, shape := range []erasure.Code{{Kind: erasure.Lanes, K: 8, N: 24}, {Kind: erasure.ReedSolomon, K: 1, N: 2}} {
		code, _ := erasure.NewCode(shape.Kind, shape.K, shape.N)
		data := randomFile(3*(feedDepth+2)*feedPiece*code.K + 5)
		file, err := encodeFile(t.Context(), slot.EncodeWide, slot.Entry{Code: code, Size: int64(len(data))}, bytes.NewReader(data), new(spareStripes))
		if err != nil {
			t.Fatal(err)
		}
		file.bodies = nil
		f, want := newFeed(t.Context(), []*encodedFile{file}, 1, nil), bytes.Clone(file.head)
		go func() {
			defer close(f.queue)
			defer f.flush()
			err = file.encodeAgain(t.Context(), func(stripe *slot.EncodedStripe) error {
				want = stripe.AppendBlock(want, 1)
				f.push(stripe)
				return nil
			})
		}()
		if got, _ := io.ReadAll(iotest.OneByteReader(f)); err != nil || int64(len(got)) != file.slotSize() || !bytes.Equal(got, want) {
			t.Errorf("under %v: %d bytes, or wrong ones: %v", code, len(got), err)
		}
	}
}
