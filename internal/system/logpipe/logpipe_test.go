package logpipe

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReaderThatStopsHoldsNobodyUpAndLosesOnlyTheOverflow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, out := io.Pipe()
		w, began, taken := &Writer{out: out}, time.Now(), 0
		for i := range 2000 {
			if _, err := fmt.Fprintf(w, "%1023d\n", i); err == nil {
				taken++
			}
		}
		if took := time.Since(began); took > maxWait || taken != maxQueued/1024+1 {
			t.Fatalf("%d lines were taken, in %v", taken, took)
		}
		lines := bufio.NewScanner(r)
		for i := range taken {
			if lines.Scan(); lines.Text() != fmt.Sprintf("%1023d", i) {
				t.Fatalf("line %d is %q", i, lines.Text())
			}
		}
		go fmt.Fprintln(w, "later")
		if lines.Scan(); lines.Text() != "later" {
			t.Errorf("the next line is %q", lines.Text())
		}
	})
}
