package core_test

import (
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestTinyFilesKeepToTheRate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rate = 10_000
		s := StartSwarm(t, 1, N)
		cid := s.MustPut(s.Client(Patient), RandomFile(10))
		c, began := s.Client(Patient, client.WithRate(rate)), time.Now()
		for range 200 {
			WantCode(t, c.Get(t.Context(), cid, io.Discard), "")
		}
		if took := time.Since(began); float64(c.Received()) > rate*(took.Seconds()+1) {
			t.Errorf("%d bytes came in %v", c.Received(), took)
		}
	})
}

// B767. A restore goes by this count, and must not take a link for idle while a record is on its way.
func TestBytesAreCountedBeneathTLS(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := StartSwarm(t, 1, N).Client(Patient)
		if WantCode(t, c.Echo(t.Context()), ""); c.Received() < 500 {
			t.Errorf("a handshake and an answer came to %d bytes", c.Received())
		}
	})
}

func TestAFetchKeepsToTheRateInEachSecond(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const rate = 50_000
		s := StartSwarm(t, 1, N)
		cid := s.MustPut(s.Client(Patient), RandomFile(1<<20))
		c, early := s.Client(Patient, client.WithRate(rate)), make(chan int64, 1)
		time.AfterFunc(2*time.Second, func() { early <- c.Received() })
		WantCode(t, c.Get(t.Context(), cid, io.Discard), "")
		if got := <-early; got > 3*rate {
			t.Errorf("%d bytes came in two seconds", got)
		}
	})
}
