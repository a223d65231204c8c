package api_test

import (
	"context"
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// fields is a message as a later version might make it.
type fields = map[int]any

func TestALookUpIsReadFromAKeeperOfALaterVersion(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	entry := slot.Entry{CID: slot.ContentID{1}, Size: 7, Code: code}
	laterEntry := append(entry.Append(nil), make([]byte, 9)...)
	laterEntry[0]++
	source := fields{1: 3, 2: fields{2: "host:1", 99: "relay"}, 99: true}
	location := func(entry any) fields { return fields{2: fields{1: 4096, 2: entry, 99: 8192}, 3: []fields{source}} }
	answer := []fields{{1: []fields{location(laterEntry), location(entry)}, 99: fields{1: "anything"}}}

	network := rpctest.NewNetwork()
	keeper, client := rpctest.Start(t, network.Keeper()), rpctest.Client(t, network.Anyone())
	rpc.Call[api.LookupRequest, []fields]{Path: api.Lookup.Path}.Handle(keeper.Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]fields, error) {
		return answer, nil
	})
	got, err := api.Lookup.Do(t.Context(), client, keeper.Peer, api.LookupRequest{})
	if err != nil {
		t.Fatal(err)
	}
	later, known := got[0].Locations[0], got[0].Locations[1]
	if later.Place.Validate() == nil {
		t.Error("an entry of a later version passes for one of ours")
	}
	if known.Place != (group.Place{Offset: 4096, Entry: entry}) || known.Sources[0] != (api.Source{Index: 3, Peer: rpc.Peer{Addr: "host:1"}}) {
		t.Errorf("got %+v", known)
	}

	answer[0][-99] = true
	if _, err := api.Lookup.Do(t.Context(), client, keeper.Peer, api.LookupRequest{}); !errors.Is(err, codec.ErrRequiredField) {
		t.Errorf("with an unknown required field: %v", err)
	}
}
