package client

import (
	"io"
	"runtime"
	"slices"
	"testing"
)

// B1450. A gateway has 2 MiB for each download, besides the list of pieces.
func TestACopyHoldsLittleForEachPiece(t *testing.T) {
	const pieces = 10_000
	c := startSwarm(t, 1, 0).client(patient)
	content := Content{pieces: slices.Repeat([]piece{unstoredPiece([]byte("x"))}, pieces)}
	_, closed := io.Pipe()
	closed.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := c.CopyContent(t.Context(), content, closed, 0, pieces)
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / pieces; err != io.ErrClosedPipe || each > 160 {
		t.Errorf("%d bytes for each piece, and %v", each, err)
	}
}
