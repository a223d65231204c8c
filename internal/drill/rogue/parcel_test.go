package rogue

import (
	"bytes"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// A forgery that hosts could refuse would test nothing.
func TestAForgeryMatchesItsOwnRoot(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	honest, err := Pack(code, load.NewFile(1, 600_000))
	if err != nil {
		t.Fatal(err)
	}
	forged := honest.Falsify(code.K)
	if forged.CID != honest.CID || forged.Root == honest.Root || !bytes.Equal(forged.bodies[1], honest.bodies[1]) || bytes.Equal(forged.bodies[2], honest.bodies[2]) {
		t.Error("it is not the same file with other parity")
	}
	if _, err := slot.ReadHead(bytes.NewReader(forged.Head.Encode()), forged.Entry); err != nil {
		t.Error(err)
	}
}
