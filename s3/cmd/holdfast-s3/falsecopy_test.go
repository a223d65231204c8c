package main

import (
	"net/http"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/rogue"
)

// B840.
func TestAPutDoesNotTakeAFalseCopyForADuplicate(t *testing.T) {
	t.Parallel()
	s, body := startSwarm(t, 1), random(2<<20)
	check(t, rogue.StoreFalseCopy(t.Context(), s.Config, []byte(body), 1<<20))
	writer := startFront(t, s.Config)
	for _, step := range [][2]string{{"PUT /bucket", ""}, {"PUT /bucket/key", body}} {
		if a := writer.do(step[0], step[1]); a.status != http.StatusOK {
			t.Fatalf("%s: %d %s", step[0], a.status, a.body)
		}
	}
	if a := startFront(t, s.Config).do("GET /bucket/key", ""); a.status != http.StatusOK || a.body != body {
		t.Errorf("another front gives %d, and %d bytes", a.status, len(a.body))
	}
}
