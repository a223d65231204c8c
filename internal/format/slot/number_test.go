package slot_test

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestAnEntryHoldsAnyNumberOfAVersion(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 1, 2) // which has the largest symbol
	name := slot.Name{Label: "n"}
	for number, start := range map[uint64]string{
		slot.MaxShortNumber:     "56" + "01010201" + "00000400" + "00004000ffffffff",
		slot.MaxShortNumber + 1: "57" + "01010201" + "00000400" + "0000400000000001",
		5000 * slot.ResumeStep:  "57" + "01010201" + "00000400" + "00004000f2052a01",
		slot.MaxNumber:          "57" + "01010201" + "0000fcff" + "000040ffffffffff",
	} {
		e := slot.Entry{Kind: slot.Version, Param: number, CID: name.Version(number).ID(), Size: 4 << 20, Code: code}
		encoded := e.Append(nil)
		if got := hex.EncodeToString(encoded[:17]); got != start {
			t.Errorf("version %d begins %s", number, got)
		}
		if got, err := slot.DecodeEntry(encoded); got != e || got.NameID() != name.ID() {
			t.Errorf("version %d comes back as %+v, %v", number, got, err)
		}
	}
	short := slot.Entry{Kind: slot.Version, Param: 1, Size: 1, Code: code}.Append(nil)
	short[0] = 'W'
	if e, err := slot.DecodeEntry(short); err == nil {
		t.Errorf("number %d has two encodings", e.Param)
	}
}

// B1430.
func TestANameHasNumbersForHundredsOfTheLongestLeaps(t *testing.T) {
	number, _ := slot.ResumeNumber(0, 0)
	for range 500 {
		next, ok := slot.ResumeNumber(number, math.MaxUint32)
		if !ok || next != number+slot.ResumeStep<<24 || next > slot.MaxNumber {
			t.Fatalf("after %d comes %d, %v", number, next, ok)
		}
		number = next
	}
	if next, ok := slot.ResumeNumber(slot.MaxNumber, 0); ok {
		t.Errorf("%d follows the last number", next)
	}
}

func TestNoDrawGivesAResumeAShortNumber(t *testing.T) {
	for _, highest := range []uint64{0, 1, slot.ResumeStep, slot.MaxShortNumber} {
		if next, ok := slot.ResumeNumber(highest, 0); !ok || next <= slot.MaxShortNumber || next%slot.ResumeStep != 0 || next < slot.LeastResume(highest) {
			t.Errorf("after %d comes %d, %v", highest, next, ok)
		}
	}
}
