package settings

import (
	"math"
	"testing"
	"time"
)

func TestEachTermHasOneEncoding(t *testing.T) {
	seen := map[time.Duration]bool{}
	for bits := 1; bits <= math.MaxUint16; bits++ {
		term := Term(bits)
		if term.Validate() != nil {
			continue
		}
		if back, err := ParseTerm(term.String()); back != term || seen[term.Duration()] || bits >= 1<<TermBits {
			t.Fatalf("%#x is %v, which reads as %#x, %v", bits, term, uint16(back), err)
		}
		seen[term.Duration()] = true
	}
}

func TestTermsAreReadAsPeopleWriteThem(t *testing.T) {
	for text, want := range map[string]string{"30d,7d": "7d,30d", "168h,7d": "7d", "90s": "90s", "120s,1h30m": "2m,90m", "none": "none", "2047d": "2047d"} {
		var terms Terms
		if err := terms.Set(text); err != nil || terms.String() != want {
			t.Errorf("%s is %v, %v; want %s", text, terms, err, want)
		}
	}
	for _, text := range []string{"", "0", "0d", "-7d", "-1h", "7", "1.5d", "500ms", "2049s", "2048d", "65535d", "7d,none", "1d,2d,3d,4d,5d"} {
		if err := new(Terms).Set(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func TestOnlyPermanentCoversPermanent(t *testing.T) {
	hours, _ := ParseTerm("2000h")
	week, _ := ParseTerm("7d")
	rising := []Term{week, hours, Permanent}
	for i, a := range rising {
		for j, b := range rising {
			if a.Covers(b) != (i >= j) {
				t.Errorf("%q covers %q: %v", a, b, a.Covers(b))
			}
		}
	}
}
