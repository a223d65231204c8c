package e2e

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/app/fleet"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// A test may be slow to listen on its ports, so each gets those after the last one's.
var (
	firstPort  = rand.N(7000)
	portsGiven atomic.Int32
)

// freePorts returns the first of count free ports in a row, below those that
// the system hands out and those that other swarms use.
func freePorts(count int) int {
	for {
		first, free := 2000+(firstPort+int(portsGiven.Add(int32(count)))-count)%7000, 0
		for ; free < count; free++ {
			listener, err := net.Listen("tcp", fmt.Sprint(":", first+free))
			if err != nil {
				break
			}
			listener.Close()
		}
		if free == count {
			return first
		}
	}
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// start runs a node until the test ends, or stop is called.
func start(t *testing.T, role, dir string, flags ...string) (stop func()) {
	t.Helper()
	check(t, os.MkdirAll(dir, 0o755))
	node := fleet.New(slog.New(slog.NewTextHandler(t.Output(), nil)))
	_, err := node.Start(dir, append([]string{holdfast, role, "--dir", dir}, flags...))
	check(t, err)
	t.Cleanup(func() {
		showLogs(t, dir)
		node.Stop()
	})
	return node.Stop
}

// awaitStoring waits until so many keepers and hosts are at work.
func (o operator) awaitStoring(keepers, hosts int) {
	o.t.Helper()
	before(o.t, time.Now().Add(waitLimit), func() error {
		got := run(o.t, "status", "--json", "--config", o.config)
		status := lines[struct {
			swarm.Status
			Keepers int
			Storing bool
		}](o.t, got)[0]
		if status.Keepers != keepers || len(status.Standing("good")) != hosts || !status.Storing {
			return fmt.Errorf("want %d keepers and %d hosts: %v", keepers, hosts, got)
		}
		return nil
	})
}

// This follows the steps for several machines, on one.
func TestANetworkMadeByHand(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(10+2*13)
	admin := filepath.Join(root, "network")
	type keeperLine struct{ Dir string }
	network := lines[struct {
		Keepers                    []keeperLine
		Invitation, Config, Reader string
	}](t, want(t, done, "init", "--json", "--dir", admin, "--deadline", "1m",
		fmt.Sprint("127.0.0.1:", port), fmt.Sprint("localhost:", port+3), fmt.Sprint("127.0.0.1:", port+6)))[0]
	first, reader := operator{t, network.Config}, operator{t, network.Reader}

	// The hosts come up first, and each keeper's folder is moved from its place.
	west, east := filepath.Join(root, "west"), filepath.Join(root, "east")
	stopWest := start(t, "host", west, "--join", network.Invitation, "--listen", fmt.Sprint("127.0.0.1:", port+10), "--count", "13", "--regions", "4", "--region", "west")
	start(t, "host", east, "--join", filepath.Join(admin, "invitation.txt"), "--listen", fmt.Sprint(":", port+23), "--count", "13", "--regions", "4")
	var stopKeeper []func()
	for _, keeper := range network.Keepers {
		dir := filepath.Join(root, filepath.Base(keeper.Dir))
		check(t, os.Rename(keeper.Dir, dir))
		stopKeeper = append(stopKeeper, start(t, "keeper", dir))
	}
	reader.awaitStoring(3, 26)
	regions := map[string]bool{}
	for _, host := range reader.status().Hosts {
		regions[host.Region] = true
	}
	if len(regions) != 8 {
		t.Errorf("the regions are %v", regions)
	}
	files := someFiles(6, 1000, 70<<10, 1<<20)
	first.put(files...)
	reader.get(files...)
	reader.tryPut(denied, someFiles(7, 1000))

	// A keeper stops, and a fourth joins that the clients were never told of.
	stopKeeper[0]()
	more := someFiles(8, 2000, 80<<10, 90<<10, 100<<10, 110<<10, 120<<10)
	first.put(more[:3]...)
	start(t, "keeper", lines[keeperLine](t, want(t, done, "keeper", "add", "--json", "--dir", admin, fmt.Sprint("127.0.0.1:", port+9)))[0].Dir)
	stopWest()
	start(t, "host", west) // It remembers its flags.
	first.awaitStoring(3, 26)
	first.put(more[3:]...)
	reader.get(slices.Concat(files, more)...)
}

func TestQuotasAndRevocation(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Keepers: 3, Deadline: time.Minute})
	admin := filepath.Join(d.Dir, "network")
	add := func(args ...string) operator {
		added := want(t, done, append([]string{"operator", "add", "--json", "--dir", admin}, args...)...)
		return operator{t, lines[struct{ Config string }](t, added)[0].Config}
	}
	alice, bob := add("alice", "--quota", "1MiB"), add("bob")
	files := someFiles(9, 600<<10, 600<<10, 1000, 1000, 1000)

	alice.put(files[0])
	alice.tryPut(denied, files[1:2])
	bob.put(files[1])
	alice.put(files[2])

	want(t, done, "operator", "revoke", "--dir", admin, "bob")
	bob.tryPut(denied, files[3:])
	alice.put(files[3:]...)
	d.get(files...)

	t.Log("the admin raises a quota, having given the config away")
	moved := filepath.Join(t.TempDir(), "alice.toml")
	check(t, os.Rename(filepath.Join(admin, "alice.toml"), moved))
	alice, large := operator{t, moved}, someFiles(10, 600<<10, 2<<20)
	alice.tryPut(denied, large[:1])
	want(t, done, "operator", "quota", "--dir", admin, "alice", "2MiB")
	alice.put(large[0])
	alice.tryPut(denied, large[1:])
	for _, refused := range [][]string{{"bob", "1TB"}, {"carol", "1TB"}, {"alice", "0"}, {"alice", "much"}} {
		want(t, usage, append([]string{"operator", "quota", "--dir", admin}, refused...)...)
	}
	type row struct {
		Name        string
		Used, Quota int64
		Revoked     bool
	}
	listed := lines[row](t, want(t, done, "operator", "list", "--json", "--dir", admin))
	for i := range listed {
		listed[i].Used /= 600 << 10
	}
	if expected := []row{{"alice", 2, 2 << 20, false}, {"bob", 1, 0, true}, {"operator", 0, 0, false}}; !slices.Equal(listed, expected) {
		t.Errorf("the operators are %v, want %v", listed, expected)
	}
	want(t, done, "operator", "quota", "--dir", admin, "alice", "none")
	alice.put(large[1])
}
