package keeper_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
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

func TestStatusSaysHowMuchMoreTheSwarmWouldTake(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.limitSpace(20<<20, s.hosts...)
		var said api.SwarmReport
		for files := 1; ; files++ {
			ctx, cancel := context.WithTimeout(t.Context(), s.deadline.Grace())
			_, err := s.client.Put(ctx, bytes.NewReader(random(ownGroup)), ownGroup)
			if cancel(); err != nil {
				break
			} else if time.Sleep(s.deadline.Grace()); files == 7 {
				said = s.anyStatus()
			}
		}
		full := s.anyStatus()
		if took := full.Bytes - said.Bytes; said.LimitedBy != api.LimitRoom || said.BytesAdmissible < took*2/3 || said.BytesAdmissible > took*3/2 {
			t.Errorf("it took %d more bytes, and status had said %d, limited by %q", took, said.BytesAdmissible, said.LimitedBy)
		}
		// A host keeps some of its space from slots, for lists and labels.
		if offered := int64(len(s.hosts)) * 20 << 20; full.BytesOffered > offered || full.BytesOffered < offered*4/5 || full.BytesFree >= said.BytesFree {
			t.Errorf("of %d bytes, status says that %d are offered; %d were free, and then %d", offered, full.BytesOffered, said.BytesFree, full.BytesFree)
		}
	})
}
