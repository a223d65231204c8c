//go:build unix

package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestARemovedKeepersKeyIsRefusedEverywhere(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(8)
	admin, hostsDir := filepath.Join(root, "network"), filepath.Join(root, "hosts")
	keeperDir := filepath.Join(admin, "keeper-1")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port))
	stopKeeper := start(t, "keeper", keeperDir)
	stopHosts := start(t, "host", hostsDir, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+4), "--count", "4")
	alice := operator{t, filepath.Join(admin, "operator.toml")}
	alice.awaitStoring(1, 4)

	want(t, done, "keeper", "add", "--dir", admin, loopback(port+3))
	key, err := config.LoadKey(filepath.Join(admin, "keeper-2"))
	check(t, err)
	keeperKey, err := config.LoadKey(keeperDir)
	check(t, err)
	nodes := []rpc.Peer{{ID: keeperKey.ID(), Addr: loopback(port)}}
	for i := range 4 {
		host, err := config.LoadKey(config.NthDir(hostsDir, i))
		check(t, err)
		nodes = append(nodes, rpc.Peer{ID: host.ID(), Addr: loopback(port + 4 + i)})
	}
	// Only keepers may order a probe, and both roles answer one.
	caller := rpctest.Client(t, key)
	wantFromAll := func(when string, code rpc.Code, nodes ...rpc.Peer) {
		t.Helper()
		for _, node := range nodes {
			if _, err := api.PingProbe.Do(t.Context(), caller, node, api.PingProbeRequest{}); rpc.CodeOf(err) != code {
				t.Fatalf("%s, %v answered %v, want %q", when, node, err, code)
			}
		}
	}
	awaitListening := func(nodes ...rpc.Peer) {
		for _, node := range nodes {
			before(t, time.Now().Add(waitLimit), func() error {
				conn, err := net.Dial("tcp", node.Addr)
				if err != nil {
					return fmt.Errorf("%v: %w", node, err)
				}
				return conn.Close()
			})
		}
	}
	wantFromAll("once it was added", "", nodes...)

	want(t, done, "keeper", "remove", "--dir", admin, "keeper-2")
	wantFromAll("once it was removed", rpc.Denied, nodes...)

	stopKeeper()
	stopHosts()
	check(t, os.RemoveAll(config.DataDir(keeperDir)))
	start(t, "host", hostsDir)
	awaitListening(nodes[1:]...)
	wantFromAll("after the hosts restarted with no keeper", rpc.Denied, nodes[1:]...)
}

func TestAGroupKeepsItsCodeWhenTheNetworkChangesIt(t *testing.T) {
	t.Parallel()
	files := someFiles(25, 100<<10, 100<<10)
	old := startDev(t, swarm.Options{Hosts: 6, K: 2, N: 5, Deadline: time.Hour})
	old.put(files[0])
	check(t, old.Close())

	d := startDev(t, swarm.Options{Dir: old.Dir, Code: "rs", K: 3, N: 4, Deadline: 12 * time.Second})
	d.put(files[1])
	lost := d.holders(files[0])[0]
	d.kill(lost)
	before(t, time.Now().Add(waitLimit), func() error {
		reports := lines[api.FileReport](t, want(t, done, "stat", "--json", "--config", d.Config, files[0].CID, files[1].CID))
		for i, code := range [][2]int{{2, 5}, {3, 4}} {
			r := reports[i]
			if r.K != code[0] || r.N != code[1] || r.State != "whole" || slices.ContainsFunc(r.Slots, func(s api.SlotReport) bool { return s.Host.String() == lost.ID }) {
				return fmt.Errorf("want %d of %d, repaired: %+v", code[0], code[1], r)
			}
		}
		return nil
	})
	d.get(files...)
}
