package rpc_test

import (
	"context"
	"testing"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// B5200: a server held a reply to the request's limit, so a host could not send a full page of its inventory.
func TestAReplyMayHaveAllOfItsOwnLimit(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	page := rpc.Call[int, []byte]{Path: "/page", Limit: 1 << 20, ReplyLimit: 4 << 20}
	page.Handle(f.Server, func(_ context.Context, _ rpc.Caller, size int) ([]byte, error) { return make([]byte, size), nil })
	if got, err := page.Do(t.Context(), f.client, f.Peer, 3<<20); err != nil || len(got) != 3<<20 {
		t.Errorf("a reply within its limit: got %d bytes, %v", len(got), err)
	}
	if _, err := page.Do(t.Context(), f.client, f.Peer, 5<<20); err == nil {
		t.Error("a reply over its limit was taken")
	}
}
