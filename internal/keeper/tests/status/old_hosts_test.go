package status_test

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// downgrade replaces a host with one that, like release 0f04413, gives no protocol. It keeps asking to join.
func downgrade(s *rig.Swarm, h *rig.Node) {
	h.Stop()
	key := &tls.Config{Certificates: []tls.Certificate{h.Self.TLSCertificate()}, InsecureSkipVerify: true}
	caller := &http.Client{Timeout: time.Second, Transport: &http.Transport{DialContext: rpctest.Dial(s.T), TLSClientConfig: key, DisableKeepAlives: true}}
	refuse := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnprocessableEntity) }
	s.Start(&rig.Node{Addr: h.Addr, Run: func(ctx context.Context, l net.Listener) error {
		server := &http.Server{Handler: http.HandlerFunc(refuse), ErrorLog: log.New(io.Discard, "", 0)}
		go server.Serve(tls.NewListener(l, key))
		for pause.For(ctx, time.Second) {
			if reply, err := caller.Post("https://"+s.Keeper.Addr+api.Join.Path, "", nil); err == nil {
				reply.Body.Close()
			}
		}
		return server.Close()
	}})
}

func TestAKeeperThatRestartsStillTellsOfAHostThatIsTooOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		downgrade(s, s.Hosts[0])
		s.AwaitWarning("too old")
		s.Await("the host to be gone", func() bool { return s.Standing(s.Hosts[0]) == api.Gone })
		time.Sleep(s.Deadline.Grace())
		s.RestartAndSettle()
		failed, err := api.ListFailedJoins.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), rpc.None{})
		s.Must(err)
		if len(failed) != 1 || failed[0].Host != s.Hosts[0].Self.ID() {
			t.Errorf("the host runs and is refused, and the failed joins are %v", failed)
		}
		s.AwaitWarning("too old")
	})
}
