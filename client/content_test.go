package client_test

import (
	"io"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
)

// B1450. A gateway has 2 MiB for each download, besides the list of pieces.
func TestACopyHoldsLittleForEachPiece(t *testing.T) {
	const pieces = 10_000
	c := StartSwarm(t, 1, 0).Client(Patient)
	x, err := c.Upload(t.Context(), strings.NewReader("x"))
	WantCode(t, err, "")
	content := client.Join(slices.Repeat([]client.Content{x}, pieces)...)
	_, closed := io.Pipe()
	closed.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err = c.CopyContent(t.Context(), content, closed, 0, pieces)
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / pieces; err != io.ErrClosedPipe || each > 160 {
		t.Errorf("%d bytes for each piece, and %v", each, err)
	}
}
