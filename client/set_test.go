package client

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAKeeperCannotChooseTheCode(t *testing.T) {
	s := newSwarm(t, 1, testN)
	weak, err := erasure.NewCode(erasure.ReedSolomon, 1, 2)
	if err != nil {
		t.Fatal(err)
	}
	wire.Hello.Handle(s.keepers[0].Server, func(context.Context, wire.Caller, wire.None) (wire.Welcome, error) {
		return wire.Welcome{Settings: settings.Network{Code: weak, Deadline: settings.Deadline(time.Second)}}, nil
	})
	_, err = put(t.Context(), s.client(patient), randomFile(small))
	defer s.lock()()
	if got := s.offers[0].Entry.Code; got != s.code || err != nil {
		t.Errorf("the file was offered as %v, want %v: %v", got, s.code, err)
	}
}
