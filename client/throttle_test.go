package client

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestTinyFilesKeepToTheRate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rate = 10_000
		s := startSwarm(t, 1, testN)
		cid := s.mustPut(s.client(patient), randomFile(10))
		c, began := s.client(patient, WithRate(rate)), time.Now()
		for range 200 {
			wantCode(t, c.Get(t.Context(), cid, io.Discard), "")
		}
		var over error
		if took := time.Since(began); float64(c.Received()) > rate*(took.Seconds()+1) {
			over = fmt.Errorf("%d bytes came in %v", c.Received(), took)
		}
		knownbug.Shows(t, "B1456", over)
	})
}
