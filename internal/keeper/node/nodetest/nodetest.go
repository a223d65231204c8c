// Package nodetest makes the node on which a test builds a keeper's service.
package nodetest

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// TwoOfFour is the code of the networks made here.
var TwoOfFour, _ = erasure.NewCode(erasure.ReedSolomon, 2, 4)

// Node has a catalog once it has been opened, and does nothing unless it is asked.
type Node struct {
	*node.Node
	Network rpctest.Network
	Member  *simetcd.Member // the only one of its etcd
	t       *testing.T
}

// New returns a node of a new network. It must be called under [simtest.Run].
func New(t *testing.T) Node {
	network := rpctest.NewNetwork()
	self := network.Keeper()
	_, err := self.Trust().Adopt(network.Set(1, TwoOfFour, settings.DefaultDeadline))
	Check(t, err)
	etcd, member := simtest.StartEtcd(t)
	member.SetRunning(true)
	n := node.New(node.Config{
		Self: self, Settings: settings.Network{Code: TwoOfFour, Deadline: settings.DefaultDeadline}, Log: slog.New(slog.DiscardHandler),
		FS: disktest.New(), Dial: rpctest.Dial(t), Etcd: etcd.Client(simtest.Sockets(t, simtest.Loopback)),
	}, nil, time.Now())
	// It charges no budget, so that a test may replace the catalog.
	n.Client = rpctest.Client(t, self)
	return Node{n, network, member, t}
}

// Open runs the node's catalog until the test ends, and waits for its session.
// Either function may be nil.
func (n Node) Open(onHost func(catalog.Host), onGroup func(*group.Record)) Node {
	t := n.t
	var err error
	n.Catalog, err = catalog.Open("", catalog.Options{
		Etcd: n.Etcd, Self: n.Peer(), Deadline: n.Deadline, Log: n.Log, FS: disktest.New(), OnHost: onHost, OnGroup: onGroup,
	})
	Check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	n.Tasks.SetContext(ctx)
	running, done := n.Catalog, make(chan error)
	go func() { done <- running.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		n.Tasks.Wait()
		Check(t, errors.Join(<-done, running.Close()))
	})
	for _, alive := running.Session(); !alive; _, alive = running.Session() {
		Check(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	return n
}

// Check ends the test if there is an error.
func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
