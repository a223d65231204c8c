package keeper_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestStatusSaysWhenTheSwarmWillBeFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		if fullIn := s.anyStatus().FullIn; fullIn != nil {
			t.Errorf("an empty swarm is full in %v s", *fullIn)
		}
		s.limitSpace(20<<20, s.hosts...)
		began, due := time.Now(), time.Time{}
		for files := 1; ; files++ {
			ctx, cancel := context.WithTimeout(t.Context(), s.deadline.Grace())
			_, err := s.client.Put(ctx, bytes.NewReader(random(ownGroup)), ownGroup)
			if cancel(); err != nil {
				break
			} else if time.Sleep(s.deadline.Grace()); files == 7 {
				due = time.Now().Add(time.Duration(*s.anyStatus().FullIn) * time.Second)
			}
		}
		if took, forecast := time.Since(began), due.Sub(began); forecast < took*3/4 || forecast > took*5/4 {
			t.Errorf("the swarm filled in %v, and status had said %v", took, forecast)
		}
	})
}
