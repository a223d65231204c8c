//go:build linux

package main

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/s3/internal/front"
)

// lossyConn loses what it has read whenever isCut says so.
type lossyConn struct {
	net.Conn
	isCut func() bool
}

func (c lossyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.isCut() {
		return 0, net.ErrClosed
	}
	return n, err
}

// B1503. The front's link is cut from the moment that its Complete has taken effect.
func TestACompleteThatSucceededUnheardUndoesNoDelete(t *testing.T) {
	s := startSwarmWith(t, swarm.Options{Hosts: 5, Keepers: 1, K: 2, N: 4})
	other := startFront(t, s.Config)
	other.want(t, 200, "PUT /b", "")
	var armed atomic.Bool
	c, err := client.Open(s.Config, client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err != nil || addr != s.Keepers()[0].Addr.String() {
			return conn, err
		}
		return lossyConn{conn, func() bool { return armed.Load() && other.untilSure("HEAD /b/key", "").status == 200 }}, nil
	}))
	check(t, err)
	defer c.Close()
	log, logged := io.Pipe()
	keys := front.Credentials{AccessKey: other.keys.AccessKeyID, SecretKey: other.keys.SecretAccessKey}
	go func() {
		logged.CloseWithError(front.Serve(t.Context(), c, keys, "127.0.0.1:0", nil, nil, front.DefaultHold, s.Config+".attempts", slog.New(slog.NewTextHandler(logged, nil))))
	}()
	first, err := bufio.NewReader(log).ReadString('\n')
	check(t, err)
	go io.Copy(io.Discard, log)
	f := server{keys: other.keys}
	_, f.url, _ = strings.Cut(strings.TrimSpace(first), "url=")

	u := f.begin(t, "/b/key")
	f.want(t, 200, "PUT "+u+"&partNumber=1", "new")
	armed.Store(true)
	f.want(t, 503, "POST "+u, completion(partXML(1, "new")))
	armed.Store(false)
	other.wantObject(t, "/b/key", "new")
	other.want(t, 204, "DELETE /b/key", "")
	if got := f.untilSure("POST "+u, completion(partXML(1, "new"))); got.status != 200 {
		t.Errorf("the second Complete got %d: %s", got.status, got.body)
	}
	other.want(t, 404, "GET /b/key", "")
}
