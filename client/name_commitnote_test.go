package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1050. A note cannot be taken back, and readers with no keeper give a version under its number on the strength of it.
func TestOneKeepersWordGetsAVersionNoCommitNote(t *testing.T) {
	for name, c := range map[string]struct {
		witness error
		code    Code
		notes   int32
	}{"witnessed": {nil, "", testN}, "denied": {api.ErrNoSuchCopy, Unavailable, 0}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 2, testN)
			s.network.Members = 3 // the swarm's signer, and these two
			s.set = s.network.Set(1, s.code, settings.DefaultDeadline)
			for _, keeper := range s.keepers {
				api.Witness.Handle(keeper.Server, func(context.Context, rpc.Caller, api.Copy) (rpc.None, error) { return rpc.None{}, c.witness })
			}
			var notes atomic.Int32
			for _, host := range s.hosts {
				api.SaveCommitNote.Handle(host.Server, func(context.Context, rpc.Caller, api.NoteToSave) (rpc.None, error) {
					notes.Add(1)
					return rpc.None{}, nil
				})
			}
			writer := s.client(patient)
			n := &Name{client: writer, id: slot.Name{Owner: writer.rpc.Self().ID(), Label: "n"}}
			wantCode(t, n.storeVersion(t.Context(), &versionStore{statement: n.id.Version(1), writer: 1}, []byte("x")), c.code)
			if notes.Load() != c.notes {
				t.Errorf("hosts were sent %d notes, want %d", notes.Load(), c.notes)
			}
		})
	}
}
