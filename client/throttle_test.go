package client

import (
	"io"
	"testing"
	"time"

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
		if took := time.Since(began); float64(c.Received()) > rate*(took.Seconds()+1) {
			t.Errorf("%d bytes came in %v", c.Received(), took)
		}
	})
}

// B767. A restore goes by this count, and must not take a link for idle while a record is on its way.
func TestBytesAreCountedBeneathTLS(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := startSwarm(t, 1, testN).client(patient)
		if wantCode(t, c.Echo(t.Context()), ""); c.Received() < 500 {
			t.Errorf("a handshake and an answer came to %d bytes", c.Received())
		}
	})
}

func TestAFetchKeepsToTheRateInEachSecond(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rate = 50_000
		s := startSwarm(t, 1, testN)
		cid := s.mustPut(s.client(patient), randomFile(1<<20))
		c, early := s.client(patient, WithRate(rate)), make(chan int64, 1)
		time.AfterFunc(2*time.Second, func() { early <- c.Received() })
		wantCode(t, c.Get(t.Context(), cid, io.Discard), "")
		if got := <-early; got > 3*rate {
			t.Errorf("%d bytes came in two seconds", got)
		}
	})
}
