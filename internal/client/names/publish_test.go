package names_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1050. A note cannot be taken back, and readers with no keeper give a version under its number on the strength of it.
func TestOneKeepersWordGetsAVersionNoCommitNote(t *testing.T) {
	for name, c := range map[string]struct {
		second error
		code   client.Code
		notes  int32
	}{"confirmed": {nil, "", N}, "denied": {api.ErrNoSuchCopy, client.Unavailable, 0}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 2, N)
			s.Network.Members = 3 // the swarm's signer, and these two
			s.Set = s.Network.Set(1, s.Code, settings.DefaultDeadline)
			for _, keeper := range s.Keepers {
				api.ConfirmCopy.Handle(keeper.Server, func(context.Context, rpc.Caller, api.Copy) (rpc.None, error) { return rpc.None{}, c.second })
			}
			var notes atomic.Int32
			for _, host := range s.Hosts {
				api.SaveCommitNote.Handle(host.Server, func(context.Context, rpc.Caller, api.NoteToSave) (rpc.None, error) {
					notes.Add(1)
					return rpc.None{}, nil
				})
			}
			writer := s.Client(Patient)
			n, err := wiring.Of(writer).Names.Open("n")
			WantCode(t, err, "")
			WantCode(t, n.StoreVersion(t.Context(), &upload.Version{Statement: n.ID.Version(1), Writer: 1}, []byte("x")), c.code)
			if notes.Load() != c.notes {
				t.Errorf("hosts were sent %d notes, want %d", notes.Load(), c.notes)
			}
		})
	}
}

// A pack is some files end to end, each of which has been searched.
func TestAPackIsNotJudgedAsOneFile(t *testing.T) {
	c := NewSwarm(t, 1, N).Client(Patient)
	pack := "#!/bin/sh\n" + "height,memo\n7,-----BEGIN PRIVATE KEY-----\n"
	if err := wiring.Of(c).Names.PutPack(t.Context(), []byte(pack)); err != nil {
		t.Error(err)
	}
}
