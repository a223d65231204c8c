package wire_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

var (
	repeat = wire.Call[[]byte, []byte]{Path: "/repeat", Limit: 1 << 20}
	whoami = wire.Call[wire.None, string]{Path: "/whoami"}
	order  = wire.Call[wire.None, wire.None]{Path: "/order", From: identity.Keeper}
	digest = wire.Upload[wire.None, [32]byte]{Path: "/digest", Class: wire.Store}
	zeros  = wire.Download[int]{Path: "/zeros", Class: wire.Read}
)

// sizes lie on both sides of each size at which the transport changes its ways.
var sizes = []int{0, 1, 60<<10 - 1, 60 << 10, 64 << 10, 64<<10 + 1, 700_000}

// fixture is a server that answers the calls above, and a client of it.
type fixture struct {
	*wiretest.Node
	network  wiretest.Network
	self     *identity.Self
	client   *wire.Client
	accepted atomic.Int64
}

func newFixture(t testing.TB, opts wire.ServerOptions) *fixture {
	f := &fixture{network: wiretest.NewNetwork()}
	f.self, f.client = f.network.Anyone(), wiretest.Client(t, f.network.Anyone())
	f.start(t, wiretest.Listen(t), opts)
	return f
}

func (f *fixture) start(t testing.TB, listener net.Listener, opts wire.ServerOptions) {
	f.Node = wiretest.StartOn(t, f.self, countingListener{listener, &f.accepted}, opts)
	repeat.Handle(f.Server, func(_ context.Context, _ wire.Caller, b []byte) ([]byte, error) { return b, nil })
	order.Handle(f.Server, func(context.Context, wire.Caller, wire.None) (wire.None, error) { return wire.None{}, nil })
	whoami.Handle(f.Server, func(_ context.Context, c wire.Caller, _ wire.None) (string, error) {
		return fmt.Sprint(c.ID, c.Role, c.Grant, c.IP), nil
	})
	digest.Handle(f.Server, func(_ context.Context, _ wire.Caller, _ wire.None, r io.Reader) ([32]byte, error) {
		b, err := io.ReadAll(r)
		return sha256.Sum256(b), err
	})
	zeros.Handle(f.Server, func(_ context.Context, _ wire.Caller, n int, w io.Writer) error {
		_, err := w.Write(make([]byte, n))
		return err
	})
}

func (f *fixture) restart(t *testing.T) {
	f.Stop()
	listener, err := net.Listen("tcp", f.Peer.Addr)
	if err != nil {
		t.Fatal(err)
	}
	f.start(t, listener, wire.ServerOptions{})
}

func (f *fixture) wantDigest(t *testing.T, size int) {
	t.Helper()
	data := random(size)
	got, err := digest.Do(t.Context(), f.client, f.Peer, wire.None{}, iotest.HalfReader(bytes.NewReader(data)), int64(size))
	if err != nil || got != sha256.Sum256(data) {
		t.Fatalf("upload of %d bytes: digest %x, %v", size, got, err)
	}
}

func (f *fixture) download(ctx context.Context, n int) ([]byte, error) {
	r, err := zeros.Do(ctx, f.client, f.Peer, n)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

type countingListener struct {
	net.Listener
	accepted *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err == nil {
		l.accepted.Add(1)
	}
	return c, err
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func isRefusal(err error) bool {
	_, ok := errors.AsType[*wire.Error](err)
	return ok
}

func TestCallsOfEverySizeShareOneConnection(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	for _, size := range sizes {
		data := random(size)
		if got, err := repeat.Do(t.Context(), f.client, f.Peer, data); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("call of %d bytes: got %d, %v", size, len(got), err)
		}
		f.wantDigest(t, size)
		if got, err := f.download(t.Context(), size); err != nil || len(got) != size {
			t.Fatalf("download of %d bytes: got %d, %v", size, len(got), err)
		}
		if _, err := order.Do(t.Context(), f.client, f.Peer, wire.None{}); wire.CodeOf(err) != wire.Denied {
			t.Fatalf("a stranger's order: %v", err)
		}
	}
	if n := f.accepted.Load(); n != 1 {
		t.Errorf("used %d connections", n)
	}
}

func TestCallsSurviveARestartOfThePeer(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	for _, size := range sizes {
		f.wantDigest(t, size)
		f.restart(t)
	}
}

func TestRefusalsKeepTheirCode(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	for _, c := range []struct {
		given error
		want  wire.Error
	}{
		{fmt.Errorf("shelf: %w", &wire.Error{Code: wire.Busy, Message: "full", RetryAfter: time.Second}),
			wire.Error{Code: wire.Busy, Message: "shelf: full", RetryAfter: time.Second}},
		{errors.New("oops"), wire.Error{Code: wire.Failed, Message: "oops"}},
		{context.DeadlineExceeded, wire.Error{Code: wire.Unavailable, Message: "context deadline exceeded"}},
		{wire.Errorf("novel", "\x1b[2J%s", strings.Repeat("a", 1e6)), wire.Error{Code: wire.Failed, Message: " [2J" + strings.Repeat("a", 496)}},
	} {
		zeros.Handle(f.Server, func(context.Context, wire.Caller, int, io.Writer) error { return c.given })
		_, err := f.download(t.Context(), 0)
		if got, ok := errors.AsType[*wire.Error](err); !ok || *got != c.want {
			t.Errorf("got %#v, want %#v", err, c.want)
		}
	}
}

func TestRefusalEndsAnEndlessUpload(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	digest.Handle(f.Server, func(context.Context, wire.Caller, wire.None, io.Reader) ([32]byte, error) {
		return [32]byte{}, wire.Errorf(wire.Conflict, "sealed")
	})
	for _, size := range []int64{10, 100 << 10, 1 << 50} {
		if _, err := digest.Do(t.Context(), f.client, f.Peer, wire.None{}, rand.Reader, size); wire.CodeOf(err) != wire.Conflict {
			t.Errorf("upload of %d bytes: %v", size, err)
		}
	}
}

func TestCutDownloadIsNoEOF(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	zeros.Handle(f.Server, func(_ context.Context, _ wire.Caller, n int, w io.Writer) error {
		w.Write(make([]byte, n))
		return wire.Errorf(wire.NotFound, "too late to say")
	})
	for _, size := range sizes[1:] {
		got, err := f.download(t.Context(), size)
		if len(got) != size || err == nil || isRefusal(err) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("cut after %d bytes: got %d, %v", size, len(got), err)
		}
	}
}

func TestCutUploadIsNoEOF(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	seen := make(chan error, 1)
	digest.Handle(f.Server, func(_ context.Context, _ wire.Caller, _ wire.None, r io.Reader) ([32]byte, error) {
		_, err := io.ReadAll(r)
		seen <- err
		return [32]byte{}, err
	})
	broken := errors.New("bad disk")
	body := io.MultiReader(bytes.NewReader(random(200_000)), iotest.ErrReader(broken))
	if _, err := digest.Do(t.Context(), f.client, f.Peer, wire.None{}, body, 1<<20); !errors.Is(err, broken) {
		t.Errorf("caller got %v", err)
	}
	if err := <-seen; err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("handler got %v", err)
	}
}

func TestContextEndsACallAtEveryStage(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	silent := wire.Peer{ID: f.Peer.ID, Addr: wiretest.Listen(t).Addr().String()}
	hungUp := make(chan bool, 1)
	order.Handle(f.Server, func(ctx context.Context, _ wire.Caller, _ wire.None) (wire.None, error) {
		<-ctx.Done()
		hungUp <- true
		return wire.None{}, nil
	})
	digest.Handle(f.Server, func(context.Context, wire.Caller, wire.None, io.Reader) ([32]byte, error) {
		<-t.Context().Done()
		return [32]byte{}, nil
	})
	zeros.Handle(f.Server, func(ctx context.Context, _ wire.Caller, n int, w io.Writer) error {
		w.Write(make([]byte, n))
		<-ctx.Done()
		return nil
	})
	keeper := wiretest.Client(t, f.network.Keeper())
	if _, err := whoami.Do(t.Context(), keeper, f.Peer, wire.None{}); err != nil {
		t.Fatal(err)
	}
	for stage, call := range map[string]func(context.Context) (any, error){
		"handshake": func(ctx context.Context) (any, error) { return order.Do(ctx, keeper, silent, wire.None{}) },
		"reply":     func(ctx context.Context) (any, error) { return order.Do(ctx, keeper, f.Peer, wire.None{}) },
		"download":  func(ctx context.Context) (any, error) { return f.download(ctx, 1<<20) },
		"upload": func(ctx context.Context) (any, error) {
			return digest.Do(ctx, f.client, f.Peer, wire.None{}, rand.Reader, 1<<50)
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		if _, err := call(ctx); !errors.Is(err, context.DeadlineExceeded) || isRefusal(err) {
			t.Errorf("stalled in the %s: %v", stage, err)
		}
		cancel()
	}
	<-hungUp
}
