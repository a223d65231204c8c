package rpc_test

import (
	"context"
	"io"
	"testing"

	"github.com/ferrowood/holdfast/internal/rpc"
)

func BenchmarkCall(b *testing.B) {
	f := newFixture(b, rpc.ServerOptions{})
	reply := random(8 << 10)
	repeat.Handle(f.Server, func(context.Context, rpc.Caller, []byte) ([]byte, error) { return reply, nil })
	b.ReportAllocs()
	for b.Loop() {
		if _, err := repeat.Do(b.Context(), f.client, f.Peer, nil); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDownload(b *testing.B) {
	f := newFixture(b, rpc.ServerOptions{})
	block := random(32 << 10)
	zeros.Handle(f.Server, func(_ context.Context, _ rpc.Caller, _ int, w io.Writer) (err error) {
		for err == nil {
			_, err = w.Write(block)
		}
		return err
	})
	r, err := zeros.Do(b.Context(), f.client, f.Peer, 0)
	if err != nil {
		b.Fatal(err)
	}
	defer r.Close()
	into := make([]byte, len(block))
	b.SetBytes(int64(len(block)))
	for b.Loop() {
		if _, err := io.ReadFull(r, into); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkUpload(b *testing.B) {
	f := newFixture(b, rpc.ServerOptions{})
	digest.Handle(f.Server, func(_ context.Context, _ rpc.Caller, _ rpc.None, r io.Reader) ([32]byte, error) {
		_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, r, make([]byte, 64<<10))
		return [32]byte{}, err
	})
	const size = 16 << 20
	b.SetBytes(size)
	for b.Loop() {
		if _, err := digest.Do(b.Context(), f.client, f.Peer, rpc.None{}, idleReader{}, size); err != nil {
			b.Fatal(err)
		}
	}
}

// idleReader leaves a buffer as it is, and calls it read.
type idleReader struct{}

func (idleReader) Read(p []byte) (int, error) { return len(p), nil }
