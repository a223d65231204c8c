package rpc_test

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

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

var (
	repeat = rpc.Call[[]byte, []byte]{Path: "/repeat", Limit: 1 << 20}
	whoami = rpc.Call[rpc.None, string]{Path: "/whoami"}
	order  = rpc.Call[rpc.None, rpc.None]{Path: "/order", From: identity.Keeper}
	digest = rpc.Upload[rpc.None, [32]byte]{Path: "/digest", Class: rpc.Store}
	zeros  = rpc.Download[int]{Path: "/zeros", Class: rpc.Read}
)

// sizes lie on both sides of each size at which the transport changes its ways.
var sizes = []int{0, 1, 60<<10 - 1, 60 << 10, 64 << 10, 64<<10 + 1, 700_000}

// fixture is a server that answers the calls above, and a client of it.
type fixture struct {
	*rpctest.Node
	network  rpctest.Network
	self     *identity.Self
	client   *rpc.Client
	accepted atomic.Int64
}

func newFixture(t testing.TB, opts rpc.ServerOptions) *fixture {
	f := &fixture{network: rpctest.NewNetwork()}
	f.self, f.client = f.network.Anyone(), rpctest.Client(t, f.network.Anyone())
	f.start(t, rpctest.Listen(t), opts)
	return f
}

func (f *fixture) start(t testing.TB, listener net.Listener, opts rpc.ServerOptions) {
	f.Node = rpctest.StartOn(t, f.self, countingListener{listener, &f.accepted}, opts)
	repeat.Handle(f.Server, func(_ context.Context, _ rpc.Caller, b []byte) ([]byte, error) { return b, nil })
	order.Handle(f.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
	whoami.Handle(f.Server, func(_ context.Context, c rpc.Caller, _ rpc.None) (string, error) {
		return fmt.Sprint(c.ID, c.Role, c.Grant, c.IP), nil
	})
	digest.Handle(f.Server, func(_ context.Context, _ rpc.Caller, _ rpc.None, r io.Reader) ([32]byte, error) {
		b, err := io.ReadAll(r)
		return sha256.Sum256(b), err
	})
	zeros.Handle(f.Server, func(_ context.Context, _ rpc.Caller, n int, w io.Writer) error {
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
	f.start(t, listener, rpc.ServerOptions{})
}

func (f *fixture) wantDigest(t *testing.T, size int) {
	t.Helper()
	data := random(size)
	got, err := digest.Do(t.Context(), f.client, f.Peer, rpc.None{}, iotest.HalfReader(bytes.NewReader(data)), int64(size))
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
	_, ok := errors.AsType[*rpc.Error](err)
	return ok
}

func TestCallsOfEverySizeShareOneConnection(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	for _, size := range sizes {
		data := random(size)
		if got, err := repeat.Do(t.Context(), f.client, f.Peer, data); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("call of %d bytes: got %d, %v", size, len(got), err)
		}
		f.wantDigest(t, size)
		if got, err := f.download(t.Context(), size); err != nil || len(got) != size {
			t.Fatalf("download of %d bytes: got %d, %v", size, len(got), err)
		}
		if _, err := order.Do(t.Context(), f.client, f.Peer, rpc.None{}); rpc.CodeOf(err) != rpc.Denied {
			t.Fatalf("a stranger's order: %v", err)
		}
	}
	if n := f.accepted.Load(); n != 1 {
		t.Errorf("used %d connections", n)
	}
}

func TestCallsSurviveARestartOfThePeer(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	for _, size := range sizes {
		f.wantDigest(t, size)
		f.restart(t)
	}
}

func TestRefusalsKeepTheirCode(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	for _, c := range []struct {
		given error
		want  rpc.Error
	}{
		{fmt.Errorf("shelf: %w", &rpc.Error{Code: rpc.Busy, Message: "full", RetryAfter: time.Second}),
			rpc.Error{Code: rpc.Busy, Message: "shelf: full", RetryAfter: time.Second}},
		{errors.New("oops"), rpc.Error{Code: rpc.Failed, Message: "oops"}},
		{context.DeadlineExceeded, rpc.Error{Code: rpc.Unavailable, Message: "context deadline exceeded"}},
		{rpc.Errorf("novel", "\x1b[2J%s", strings.Repeat("a", 1e6)), rpc.Error{Code: rpc.Failed, Message: " [2J" + strings.Repeat("a", 496)}},
	} {
		zeros.Handle(f.Server, func(context.Context, rpc.Caller, int, io.Writer) error { return c.given })
		_, err := f.download(t.Context(), 0)
		if got, ok := errors.AsType[*rpc.Error](err); !ok || *got != c.want {
			t.Errorf("got %#v, want %#v", err, c.want)
		}
	}
}

func TestRefusalEndsAnEndlessUpload(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	digest.Handle(f.Server, func(context.Context, rpc.Caller, rpc.None, io.Reader) ([32]byte, error) {
		return [32]byte{}, rpc.Errorf(rpc.Conflict, "sealed")
	})
	for _, size := range []int64{10, 100 << 10, 1 << 50} {
		if _, err := digest.Do(t.Context(), f.client, f.Peer, rpc.None{}, rand.Reader, size); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("upload of %d bytes: %v", size, err)
		}
	}
}

func TestCutDownloadIsNoEOF(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	zeros.Handle(f.Server, func(_ context.Context, _ rpc.Caller, n int, w io.Writer) error {
		w.Write(make([]byte, n))
		return rpc.Errorf(rpc.NotFound, "too late to say")
	})
	for _, size := range sizes[1:] {
		got, err := f.download(t.Context(), size)
		if len(got) != size || err == nil || isRefusal(err) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("cut after %d bytes: got %d, %v", size, len(got), err)
		}
	}
}

func TestCutUploadIsNoEOF(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	seen := make(chan error, 1)
	digest.Handle(f.Server, func(_ context.Context, _ rpc.Caller, _ rpc.None, r io.Reader) ([32]byte, error) {
		_, err := io.ReadAll(r)
		seen <- err
		return [32]byte{}, err
	})
	broken := errors.New("bad disk")
	body := io.MultiReader(bytes.NewReader(random(200_000)), iotest.ErrReader(broken))
	if _, err := digest.Do(t.Context(), f.client, f.Peer, rpc.None{}, body, 1<<20); !errors.Is(err, broken) {
		t.Errorf("caller got %v", err)
	}
	if err := <-seen; err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("handler got %v", err)
	}
}

func TestContextEndsACallAtEveryStage(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	silent := rpc.Peer{ID: f.Peer.ID, Addr: rpctest.Listen(t).Addr().String()}
	hungUp := make(chan bool, 1)
	order.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
		<-ctx.Done()
		hungUp <- true
		return rpc.None{}, nil
	})
	digest.Handle(f.Server, func(context.Context, rpc.Caller, rpc.None, io.Reader) ([32]byte, error) {
		<-t.Context().Done()
		return [32]byte{}, nil
	})
	zeros.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, n int, w io.Writer) error {
		w.Write(make([]byte, n))
		<-ctx.Done()
		return nil
	})
	keeper := rpctest.Client(t, f.network.Keeper())
	if _, err := whoami.Do(t.Context(), keeper, f.Peer, rpc.None{}); err != nil {
		t.Fatal(err)
	}
	for stage, call := range map[string]func(context.Context) (any, error){
		"handshake": func(ctx context.Context) (any, error) { return order.Do(ctx, keeper, silent, rpc.None{}) },
		"reply":     func(ctx context.Context) (any, error) { return order.Do(ctx, keeper, f.Peer, rpc.None{}) },
		"download":  func(ctx context.Context) (any, error) { return f.download(ctx, 1<<20) },
		"upload": func(ctx context.Context) (any, error) {
			return digest.Do(ctx, f.client, f.Peer, rpc.None{}, rand.Reader, 1<<50)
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
