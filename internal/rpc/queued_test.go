package rpc_test

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAClosedClientSendsNoDownloadAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const closeAfter = 100 * time.Millisecond
		c := newCrowd(t, 1, 8)
		hangsUp := rpc.Download[rpc.None]{Path: "/hangs-up", Class: rpc.Read}
		hangsUp.Handle(c.Server, func(context.Context, rpc.Caller, rpc.None, io.Writer) error { panic(http.ErrAbortHandler) })
		client, began := c.reader(1), time.Now()
		time.AfterFunc(closeAfter, client.Close)
		if _, err := hangsUp.Do(t.Context(), client, c.Peer, rpc.None{}); err == nil || time.Since(began) != closeAfter {
			t.Errorf("the download ended after %v: %v", time.Since(began), err)
		}
	})
}
