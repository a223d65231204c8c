package cli

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// restartingListener hangs up on callers for a second after the first, once it has been told to restart.
type restartingListener struct {
	net.Listener
	mu         sync.Mutex
	restarting bool
	until      time.Time
}

func (l *restartingListener) restart() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.restarting = true
}

func (l *restartingListener) isDown() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.restarting {
		l.restarting, l.until = false, time.Now().Add(time.Second)
	}
	return time.Now().Before(l.until)
}

func (l *restartingListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !l.isDown() {
			return conn, err
		}
		conn.Close()
	}
}

// B5001.
func TestNoCommandTakesARestartingKeeperForNone(t *testing.T) {
	t.Parallel()
	for _, line := range []string{"keeper add 127.0.0.1:4", "keeper remove keeper-2", "keeper members 1", "scope public", "invitation revoke default", "failed-joins"} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			listener := &restartingListener{Listener: rpctest.Listen(t)}
			n := newTestNetworkOn(t, listener)
			n.withHosts(map[string]int{"lab": 30})
			api.ListFailedJoins.Handle(n.keeper, func(context.Context, rpc.Caller, rpc.None) ([]api.FailedJoin, error) { return nil, nil })
			if strings.HasPrefix(line, "keeper") {
				n.run(n.dir, "keeper add 127.0.0.1:1")
			}
			listener.restart()
			n.run(n.dir, line)
		})
	}
}

// B5001: it passed the check for want of an answer, signed nothing, and was then refused.
func TestOverrulingOutlastsAKeepersRestart(t *testing.T) {
	t.Parallel()
	listener := &restartingListener{Listener: rpctest.Listen(t)}
	n := newTestNetworkOn(t, listener)
	older := n.fork()
	n.run(n.dir, "keeper add 127.0.0.1:1")
	listener.restart()
	if n.run(older, "keeper announce --overrule"); !n.trust.SignedSet().Equal(n.open(older).Invitation().Set) {
		t.Error("the swarm has the other copy's set")
	}
}
