package api

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAReportNamesJustTheBlocksThatHaveComeAnywhereInTheWindow(t *testing.T) {
	rng, have := rand.New(rand.NewPCG(1, 2)), map[int]bool{}
	for at := (Assembly{}); at.Next < 4*MaxWindow; {
		stripe := int(at.Next) + rng.IntN(MaxWindow)
		have[stripe] = true
		for at.Add(stripe); have[int(at.Next)]; {
			at.Advance()
		}
		var wire bytes.Buffer
		_ = at.Write(&wire)
		heard, err := ReadAssembly(&wire)
		for i := range int(at.Next) + 2*MaxWindow {
			if err != nil || heard.Has(i) != have[i] {
				t.Fatalf("%+v is wrong about stripe %d (%v)", heard, i, err)
			}
		}
	}
}

func TestOnlyALongTicketHasAWiderWindow(t *testing.T) {
	usual, _ := erasure.NewCode(erasure.Lanes, 8, 24)
	largeBlocks, _ := erasure.NewCode(erasure.ReedSolomon, 2, 6)
	for _, c := range []struct {
		code erasure.Code
		mib  int64
		want int
	}{{usual, 1, 4}, {usual, 16, 64}, {usual, 96, 64}, {usual, 120, 80}, {usual, 144, 96}, {usual, 512, 96}, {largeBlocks, 16, 21}, {largeBlocks, 512, 31}} {
		stripes, _ := StripesOf(Ticket{Places: group.List{{Entry: slot.Entry{Size: c.mib << 20, Code: c.code}}}, Relays: &Relays{Hosts: make([]rpc.Peer, c.code.N)}})
		if got := stripes.Window(); got != c.want {
			t.Errorf("%d MiB under %v have a window of %d blocks, want %d", c.mib, c.code, got, c.want)
		}
	}
}

// Reports have no length on the wire, so programs whose reports differ in size must not share a path.
func TestReportsOfAnotherSizeHaveAnotherPath(t *testing.T) {
	sizes := map[string]int{"/v1/assemble": 13, "/v2/assemble": 21} // 9bc13c75 has the first.
	var wire bytes.Buffer
	if err := (Assembly{}).Write(&wire); err != nil || wire.Len() != sizes[AssembleSlot.Path] {
		t.Fatalf("a report has %d bytes, and those at %s have had %d (%v)", wire.Len(), AssembleSlot.Path, sizes[AssembleSlot.Path], err)
	}
}
