package status_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestStatusSaysWhenTheSwarmWillBeFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		if fullIn := s.AnyStatus().FullIn; fullIn != nil {
			t.Errorf("an empty swarm is full in %v s", *fullIn)
		}
		s.LimitSpace(32<<20, s.Hosts...)
		began, due := time.Now(), time.Time{}
		for files := 1; ; files++ {
			ctx, cancel := context.WithTimeout(t.Context(), s.Deadline.Grace())
			_, err := s.Client.Put(ctx, bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup)
			if cancel(); err != nil {
				break
			} else if time.Sleep(s.Deadline.Grace()); files == 7 {
				due = time.Now().Add(time.Duration(*s.AnyStatus().FullIn) * time.Second)
			}
		}
		if took, forecast := time.Since(began), due.Sub(began); forecast < took*3/4 || forecast > took*5/4 {
			t.Errorf("the swarm filled in %v, and status had said %v", took, forecast)
		}
	})
}

func TestStatusSaysHowMuchMoreTheSwarmWouldTake(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.LimitSpace(32<<20, s.Hosts...)
		var said api.SwarmReport
		for files := 1; ; files++ {
			ctx, cancel := context.WithTimeout(t.Context(), s.Deadline.Grace())
			_, err := s.Client.Put(ctx, bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup)
			if cancel(); err != nil {
				break
			} else if time.Sleep(s.Deadline.Grace()); files == 7 {
				said = s.AnyStatus()
			}
		}
		full := s.AnyStatus()
		if took := full.Bytes - said.Bytes; said.LimitedBy != api.LimitRoom || said.BytesAdmissible < took*2/3 || said.BytesAdmissible > took*3/2 {
			t.Errorf("it took %d more bytes, and status had said %d, limited by %q", took, said.BytesAdmissible, said.LimitedBy)
		}
		// A host keeps some of its space from slots, for lists and labels.
		if offered := int64(len(s.Hosts)) * 32 << 20; full.BytesOffered > offered || full.BytesOffered < offered*4/5 || full.BytesFree >= said.BytesFree {
			t.Errorf("of %d bytes, status says that %d are offered; %d were free, and then %d", offered, full.BytesOffered, said.BytesFree, full.BytesFree)
		}
	})
}

// B1815. The admin's commands go by this before they make guests of hosts.
func TestStatusSaysWhichHostsHaveRoom(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		full := s.Holders[0]
		full.Memory.Files.SetCapacity(1)
		s.AwaitStatus("only the full host to have no room", func(r api.SwarmReport) bool {
			return len(r.Hosts) == len(s.Hosts) && !slices.ContainsFunc(r.Hosts, func(h api.HostReport) bool {
				return h.Room == nil || (*h.Room == 0) != (h.ID == full.Self.ID())
			})
		})
	})
}
