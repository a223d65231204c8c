package gather

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/latency"
)

// tiny returns a swarm with one file of two stripes, and a request for it.
func tiny(f *testing.F) (*swarm, api.ReadRequest) {
	code, err := erasure.NewCode(erasure.Regenerating, 8, 16)
	must(f, err)
	s := newSwarm(f, code)
	s.store(erasure.StripeSize+100, nil)
	return s, api.ReadRequest{Target: 1, Spans: []api.Span{{Root: [8]byte(s.places[0].Entry.Root[:]), From: 1, To: 2}}}
}

func (h *host) reply(req api.ReadRequest) ([]byte, error) {
	var out bytes.Buffer
	err := (&Reply{Self: h.self, Slot: h.shelf.Slot, Failed: func(int64, error) {}}).Send(&out, req)
	return out.Bytes(), err
}

// Whatever is asked, a host refuses or answers with as many pieces.
func FuzzRequest(f *testing.F) {
	s, req := tiny(f)
	for _, req.Form = range allForms {
		f.Add(codec.MustMarshal(req))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var req api.ReadRequest
		if codec.Unmarshal(encoded, &req) != nil {
			return
		}
		reply, err := s.hosts[0].reply(req)
		if err != nil {
			if rpc.CodeOf(err) != rpc.Usage || len(reply) > 0 {
				t.Fatalf("%d bytes, and then: %v", len(reply), err)
			}
			return
		}
		in := bytes.NewReader(reply[len(api.Load{}):])
		for _, span := range req.Spans {
			for range span.To - span.From {
				_, err := readPiece(in, mib)
				must(t, err)
			}
		}
		if req.Form == api.Shares {
			_, err := readPiece(in, api.SignatureSize)
			must(t, err)
		}
		must(t, readEnd(in))
	})
}

// canned is a network that answers every read alike.
type canned []byte

func (c canned) read(context.Context, rpc.Peer, api.ReadRequest) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(c)), nil
}

func (canned) load(context.Context, rpc.Peer) (api.Load, error) { return api.Load{}, nil }

func (canned) name() identity.Network { return identity.Network{} }

func (canned) awaitRoom(context.Context, int64) (func(), error) { return func() {}, nil }

func (canned) answers(context.Context, rpc.Peer) bool { return true }

// Whatever is answered, only the true block passes as proved.
func FuzzReply(f *testing.F) {
	s, req := tiny(f)
	for _, req.Form = range allForms {
		reply, _ := s.hosts[0].reply(req)
		f.Add(reply)
	}
	stored, err := s.hosts[0].shelf.Slot(0)
	must(f, err)
	head, err := stored.Head()
	must(f, err)
	from, to := head.Layout().BodyRange(1, 2)
	want, err := io.ReadAll(io.NewSectionReader(stored.Body(), from, to-from))
	must(f, err)
	last := stripe{newFile(s.places[0]), 1}
	last.file.head = func() *slot.Head { return &head }

	f.Fuzz(func(t *testing.T, reply []byte) {
		r, err := over(canned(reply), new(latency.Tracker), Options{}).newRun([16]byte{}, s.code, func() []api.Source { return s.sources()[:1] })
		must(t, err)
		got := r.race(t.Context(), provedBy(s.hosts[0].Source), []stripe{last})[0].pieces[0]
		if got != nil && !bytes.Equal(got, want) {
			t.Fatal("a wrong block passed")
		}
	})
}

func (canned) whenQueued(ctx context.Context, _ func()) context.Context { return ctx }
