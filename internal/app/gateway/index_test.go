package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// failingListing is whole for some reads, and then fails at its end.
type failingListing struct{ wholeReads int }

func (*failingListing) Version() uint64 { return 1 }

func (l *failingListing) List(context.Context, client.ListOptions) iter.Seq2[client.Object, error] {
	return func(yield func(client.Object, error) bool) {
		for i := range 1000 {
			if !yield(client.Object{Key: fmt.Sprint(i)}, nil) {
				return
			}
		}
		if l.wholeReads--; l.wholeReads < 0 {
			yield(client.Object{}, rpc.Errorf(rpc.Unavailable, "too few hosts"))
		}
	}
}

func TestAnIndexThatBreaksOffNeverLooksWhole(t *testing.T) {
	for _, c := range []struct {
		protocol   string
		wholeReads int
		whole      bool
	}{{"1.1", 0, false}, {"1.1", 1, true}, {"1.0", 0, false}, {"1.0", 1, false}, {"1.0", 2, true}} {
		g := New(&shelf{}, Config{})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			g.inTurn(w, r, func() error { return g.serveIndex(w, r, &failingListing{c.wholeReads}, "") })
		}))
		defer server.Close()
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "GET / HTTP/%s\r\nHost: x\r\n\r\n", c.protocol)
		res, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := io.Copy(io.Discard, res.Body); c.whole != (res.StatusCode == 200 && err == nil) {
			t.Errorf("%+v: %s, %v", c, res.Status, err)
		}
	}
}
