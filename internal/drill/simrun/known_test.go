package simrun

import "testing"

func TestAnExpectedFailureMustFailInJustThatWay(t *testing.T) {
	known, err := ParseKnown("# a comment\n\n7 B31 repaired, warned\n")
	if err != nil || len(known) != 1 {
		t.Fatal(known, err)
	}
	for _, c := range []struct {
		line         string
		passed, want bool
	}{
		{"seed 7 FAILED 53dd024b BROKE repaired, warned: 78 stores", false, true},
		{"seed 7 FAILED 53dd024b BROKE repaired: 78 stores", false, false},
		{"seed 7 FAILED 53dd024b BROKE readable, repaired, warned: 78 stores", false, false},
		{"seed 7 FAILED panic: index out of range", false, false},
		{"seed 7 ok 53dd024b", true, false},
	} {
		if line, ok := known[7].judge(7, c.line, c.passed); ok != c.want {
			t.Errorf("%q gave %q, %v", c.line, line, ok)
		}
	}
	if _, err := ParseKnown("7 B31\n"); err == nil {
		t.Error("a line that names no promise was taken")
	}
}
