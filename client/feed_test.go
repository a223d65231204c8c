package client

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

func TestAFeedReusesNoPieceThatIsStillBeingRead(t *testing.T) {
	for _, blockSize := range []int{4 << 10, 33_152, 2 * feedPiece} {
		head, body := []byte("head"), randomFile(3*(feedDepth+2)*feedPiece+5)
		f := newFeed(t.Context(), []*encodedFile{&encodedFile{head: head}}, 0, nil)
		go func() {
			for block := range slices.Chunk(body, blockSize) {
				f.push(block)
			}
			f.flush()
			close(f.queue)
		}()
		if got, err := io.ReadAll(iotest.OneByteReader(f)); err != nil || !bytes.Equal(got, slices.Concat(head, body)) {
			t.Errorf("in blocks of %d: %d bytes, or wrong ones: %v", blockSize, len(got), err)
		}
	}
}
