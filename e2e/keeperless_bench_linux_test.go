package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
)

// crowd is a network with one keeper, which is a process of its own, and real hosts that all run in this one.
type crowd struct {
	*testing.B
	dir     string
	network *admin.Network
	keeper  *os.Process
	hosts   map[identity.ID]crowdHost
	traffic struct{ conns, bytes atomic.Int64 } // that hosts have accepted

	roundTrip atomic.Int64 // in nanoseconds
}

type crowdHost struct {
	addr string
	stop func()
}

// BenchmarkReadsWithoutKeepers times fresh commands, which have the guests' invitation and one host's address, among 2,000 hosts.
// Hosts are 60 ms away. The keeper is silent, or dead, and n−k hosts of the first file are silent. Run it with -benchtime 1x, and 20,000 open files.
func BenchmarkReadsWithoutKeepers(b *testing.B) {
	const hosts, files = 2000, 1000
	c := startCrowd(b, hosts)
	originals, list := filepath.Join(c.dir, "originals"), filepath.Join(c.dir, "list")
	c.must(os.Mkdir(originals, 0o700))
	random := rand.NewChaCha8([32]byte{})
	for i := range files {
		data := make([]byte, 1+random.Uint64()%(128<<10))
		random.Read(data)
		c.must(os.WriteFile(filepath.Join(originals, strconv.Itoa(i)), data, 0o600))
	}
	c.run("put", "--config", c.network.OperatorConfig(), "--timeout", "5m", "--list", list, originals)
	first := strings.Fields(string(c.run("put", "--config", c.network.OperatorConfig(), filepath.Join(originals, "0"))))[0]
	var report api.FileReport
	c.must(json.Unmarshal(c.run("stat", "--json", "--config", c.network.OperatorConfig(), first), &report))
	time.Sleep(20 * time.Second) // for the last host to be on the roster

	c.must(c.keeper.Signal(syscall.SIGSTOP))
	for _, slot := range report.Slots[:report.N-report.K] {
		c.hosts[slot.Host].stop()
		silent, err := net.Listen("tcp", c.hosts[slot.Host].addr)
		c.must(err)
		defer silent.Close()
	}
	c.roundTrip.Store(int64(60 * time.Millisecond))
	through := c.hosts[report.Slots[report.N-1].Host].addr
	for _, keeper := range []string{"silent", "dead"} {
		into := b.TempDir()
		c.measure(keeper+" keeper, one file", through, first, "-o", filepath.Join(into, "0"))
		c.measure(keeper+" keeper, the list", through, "--list", list, "--into", into)
		c.must(exec.Command("diff", "-r", originals, into).Run())
		c.must(c.keeper.Kill())
	}
}

func startCrowd(b *testing.B, hosts int) *crowd {
	c := &crowd{B: b, dir: b.TempDir(), hosts: map[identity.ID]crowdHost{}}
	folder := filepath.Join(c.dir, "network")
	c.run("init", "--dir", folder, loopback(freePorts(3)))
	var err error
	c.network, err = admin.Open(folder)
	c.must(err)
	keeper := exec.CommandContext(b.Context(), holdfast, "keeper", "--dir", c.network.KeeperDir(0))
	c.must(keeper.Start())
	b.Cleanup(func() { keeper.Wait() })
	c.keeper = keeper.Process
	for i := range hosts {
		c.startHost(netip.AddrFrom4([4]byte{127, 2, byte(i / 250), byte(1 + i%250)}), fmt.Sprint("region-", i%24))
		time.Sleep(10 * time.Millisecond)
	}
	for good := 0; good < hosts; time.Sleep(2 * time.Second) {
		out, _ := exec.Command(holdfast, "status", "--json", "--config", c.network.ReaderConfig()).Output()
		good = bytes.Count(out, []byte(`"standing":"good"`))
	}
	c.run("end-wait", "--dir", folder, "--timeout", "5m")
	return c
}

func (c *crowd) startHost(ip netip.Addr, region string) {
	invitation, secret, err := config.LoadInvitation(c.network.InvitationFile())
	c.must(err)
	listener, err := net.Listen("tcp", netip.AddrPortFrom(ip, 0).String())
	c.must(err)
	cfg := host.Config{
		Self: identity.NewAnyone(invitation.Network), DataDir: filepath.Join(c.dir, ip.String()), Keepers: invitation.Keepers,
		Addr: listener.Addr().String(), Source: ip, Region: region, Up: 100e6 / 8, Down: 100e6 / 8,
	}
	_, err = cfg.Self.Trust().Adopt(invitation.Set)
	c.must(errors.Join(err, os.Mkdir(cfg.DataDir, 0o700)))
	voucher, err := secret.Vouch(invitation.Network, cfg.Self.ID())
	c.must(err)
	cfg.Vouchers = identity.Vouchers{voucher}
	node, err := host.New(cfg)
	c.must(err)
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { node.Run(ctx, countingListener{listener, c}) })
	stop := func() { cancel(); running.Wait() }
	c.Cleanup(stop)
	c.hosts[cfg.Self.ID()] = crowdHost{cfg.Addr, stop}
}

// measure runs a get, and logs what it cost.
func (c *crowd) measure(what, through string, args ...string) {
	invitation, path := c.network.Invitation(), filepath.Join(c.TempDir(), "guest-invitation.txt")
	invitation.Hosts = nil
	c.must(invitation.Save(path))
	get := exec.Command(holdfast, append([]string{"get", "--config", path, "--host", through}, args...)...)
	began, conns, moved := time.Now(), c.traffic.conns.Load(), c.traffic.bytes.Load()
	if out, err := get.CombinedOutput(); err != nil {
		c.Fatalf("%s: %v: %s", what, err, out[max(0, len(out)-1000):])
	}
	c.Logf("%s: %.1f s, %.1f s of the reader's processor, %d connections, %.1f MB", what, time.Since(began).Seconds(),
		(get.ProcessState.UserTime() + get.ProcessState.SystemTime()).Seconds(), c.traffic.conns.Load()-conns, float64(c.traffic.bytes.Load()-moved)/1e6)
}

func (c *crowd) run(args ...string) []byte {
	c.Helper()
	cmd := exec.Command(holdfast, args...)
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	c.must(err)
	return out
}

func (c *crowd) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

type countingListener struct {
	net.Listener
	crowd *crowd
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.crowd.traffic.conns.Add(1)
	return &countingConn{Conn: conn, crowd: l.crowd, roundTrips: 1}, nil
}

// countingConn also stands for a distant reader. It costs a round trip to connect, and one for each reply.
type countingConn struct {
	net.Conn
	crowd      *crowd
	asked      atomic.Bool // bytes have come since the last write
	roundTrips time.Duration
}

func (c *countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.crowd.traffic.bytes.Add(int64(n)); n > 0 {
		c.asked.Store(true)
	}
	return n, err
}

func (c *countingConn) Write(p []byte) (int, error) {
	if c.asked.Swap(false) {
		time.Sleep((c.roundTrips + 1) * time.Duration(c.crowd.roundTrip.Load()))
		c.roundTrips = 0
	}
	c.crowd.traffic.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}
