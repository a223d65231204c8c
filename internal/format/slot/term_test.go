package slot

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

var week = must(settings.ParseTerm("7d"))

func TestATermChangesTheRootAndNothingElse(t *testing.T) {
	for _, as := range []Entry{{}, PartAt(4 * stripeSize), ListOfParts(stripeSize)} {
		data := randomBytes(6400)
		permanent := encodeAs(as, data)
		as.Term = week
		temporary := encodeAs(as, data)
		if temporary.Root == permanent.Root || temporary.CID != permanent.CID || !slices.Equal(temporary.Roots, permanent.Roots) {
			t.Errorf("kind %d: %+v and %+v", as.Kind, permanent.Entry, temporary.Entry)
		}
		if back, err := DecodeEntry(temporary.Entry.Append(nil)); back != temporary.Entry {
			t.Errorf("kind %d decodes as %+v, %v", as.Kind, back, err)
		}
		if err := verify(temporary.shelve(t, 3)); err != nil {
			t.Errorf("kind %d: %v", as.Kind, err)
		}
	}
}

func TestTheTermLiesAboveTheSymbol(t *testing.T) {
	entry := Entry{Term: week, Code: rs(2, 4)}
	// 131,072 is 0x20000, and seven days are 3<<11 | 7.
	if got, want := entry.Append(nil)[5:9], must(hex.DecodeString("00003ac0")); !bytes.Equal(got, want) {
		t.Errorf("the symbol's bytes are %x, want %x", got, want)
	}
}

func TestBadTermsAreRefused(t *testing.T) {
	for name, entry := range map[string]Entry{
		"on a version":   {Kind: Version, Param: 7, Term: week},
		"of no length":   {Term: 3 << 11},
		"as 120 seconds": {Term: 120},
	} {
		entry.Size, entry.Code = 100, rs(2, 4)
		if _, err := DecodeEntry(entry.Append(nil)); err == nil {
			t.Errorf("a term %s was taken", name)
		}
	}
}
