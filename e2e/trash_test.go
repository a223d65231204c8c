package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func (d dev) networkDir() string { return filepath.Join(d.Dir, "network") }

func (d dev) awaitStatus(what string, ok func(api.SwarmReport) bool) {
	d.t.Helper()
	before(d.t, time.Now().Add(waitLimit), func() error {
		got := want(d.t, done, "status", "--json", "--config", d.Config)
		if !ok(lines[api.SwarmReport](d.t, got)[0]) {
			return fmt.Errorf("status does not show %s: %v", what, got)
		}
		return nil
	})
}

func (d dev) peerOf(node *swarm.Node) rpc.Peer {
	id, err := identity.ParseID(node.ID)
	check(d.t, err)
	return rpc.Peer{ID: id, Addr: node.Addr.String()}
}

func (d dev) usageOf(node *swarm.Node) shelf.Usage {
	usage, err := shelf.Measure(config.DataDir(node.Dir))
	check(d.t, err)
	return usage
}

// thief has a keeper's key, and a host of its own for each index.
type thief struct {
	key    *identity.Self
	client *rpc.Client
	hosts  []rpc.Peer
}

func newThief(d dev, key *identity.Self, hosts int) *thief {
	th := &thief{key: key, client: rpctest.Client(d.t, key)}
	welcome, err := api.Hello.Do(d.t.Context(), th.client, d.peerOf(d.Keepers()[0]), rpc.None{})
	check(d.t, err)
	keeper := d.Keepers()[0].Addr.String()
	dialHosts := func(ctx context.Context, network, addr string) (net.Conn, error) { // Its hosts stay outside the swarm, though the set says where to join.
		if addr == keeper {
			return nil, errors.New("the thief calls no keeper")
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	for range hosts {
		self, listener := identity.NewAnyone(key.Trust().Network()), rpctest.Listen(d.t)
		_, err := self.Trust().Adopt(welcome.Set)
		check(d.t, err)
		node, err := host.New(host.Config{Self: self, DataDir: d.t.TempDir(), Addr: listener.Addr().String(), Dial: dialHosts})
		check(d.t, err)
		var running sync.WaitGroup
		running.Go(func() { _ = node.Run(d.t.Context(), listener) })
		d.t.Cleanup(running.Wait)
		th.hosts = append(th.hosts, rpc.Peer{ID: self.ID(), Addr: listener.Addr().String()})
	}
	return th
}

// rob has a host hand all its shelves over to the thief's, which copy them first.
func (th *thief) rob(ctx context.Context, victim rpc.Peer) error {
	holdings, err := api.Inventory.Do(ctx, th.client, victim, api.InventoryRequest{})
	for _, held := range holdings {
		d, describeErr := api.Describe.Do(ctx, th.client, victim, held.Shelf)
		label, _ := d.Label.Peek()
		own, successor := label, th.hosts[held.Shelf.Index]
		own.Host = successor.ID
		_, openErr := api.OpenShelf.Do(ctx, th.client, successor, identity.Sign(th.key, own))
		_, copyErr := api.CopySlots.Do(ctx, th.client, successor, api.CopyOrder{Shelf: held.Shelf, Places: d.Places, From: victim})
		_, dropErr := api.DropShelf.Do(ctx, th.client, victim, identity.Sign(th.key, api.Drop{Label: label, Successor: &successor}))
		err = errors.Join(err, describeErr, openErr, copyErr, dropErr)
	}
	return err
}

// This follows "A key is stolen" in the runbook. Only in an open network can a thief take every shelf.
func TestEveryFileComesBackAfterAStolenKeySendsItToTheTrash(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 8, K: 2, N: 4, Deadline: deadline, Open: true})
	files := someFiles(30, 1000, 100<<10, 2<<20, 2<<20+1)
	d.put(files...)
	want(t, done, "keeper", "add", "--dir", d.networkDir(), "127.0.0.1:1")
	key, err := config.LoadKey(filepath.Join(d.networkDir(), "keeper-2"))
	check(t, err)
	th, away := newThief(d, key, 4), d.holders(files[3])[0]
	before(t, time.Now().Add(waitLimit), func() (err error) { // for every host to have the set that names the thief
		for _, victim := range d.Hosts() {
			_, refusal := api.Inventory.Do(t.Context(), th.client, d.peerOf(victim), api.InventoryRequest{})
			err = errors.Join(err, refusal)
		}
		return err
	})
	d.kill(d.Keepers()[0]) // or repair would race the thief
	before(t, time.Now().Add(waitLimit), func() (err error) {
		for _, victim := range d.Hosts() {
			if robErr := th.rob(t.Context(), d.peerOf(victim)); len(d.usageOf(victim).Shelves) > 0 {
				err = fmt.Errorf("%v still has shelves: %v", victim, robErr)
			}
		}
		return err
	})
	d.kill(away)
	check(t, d.Keepers()[0].Restart())

	// With no admin, every file is read from the trash, and then rebuilt from it.
	for _, f := range files {
		before(t, time.Now().Add(waitLimit), func() error { return f.Check(&run(t, "get", "--config", d.Config, f.CID).stdout) })
	}
	d.awaitStatus("the alarm for a stolen key", func(r api.SwarmReport) bool {
		return r.DropSurge && strings.Contains(strings.Join(r.Warnings, "\n"), "holdfast untrash")
	})
	before(t, time.Now().Add(waitLimit), func() error {
		for _, f := range files {
			reports, err := d.Stat(t.Context(), f.CID)
			if err != nil {
				return err
			}
			for _, slot := range reports[0].Slots {
				if !slot.Held() || d.Node(slot.Host) == away {
					return fmt.Errorf("slot %d of %v has no holder", slot.Index, f.CID)
				} else if _, err := d.slotOn(d.Node(slot.Host), f, slot.Index); err != nil {
					return err
				}
			}
		}
		return nil
	})

	want(t, done, "keeper", "remove", "--dir", d.networkDir(), "keeper-2")
	want(t, done, "untrash", "--dir", d.networkDir())
	check(t, away.Restart())
	before(t, time.Now().Add(waitLimit), func() error {
		if log, err := os.ReadFile(away.LogFile()); !strings.Contains(string(log), "brought shelves back from the trash") {
			return fmt.Errorf("the host that was away has not obeyed (%v):\n%s", err, log)
		}
		return nil
	})
	d.awaitStatus("every slot back", func(r api.SwarmReport) bool { return r.SlotsLost == 0 })
	d.get(files...)
}

// abandon has the first host of a ticket prove its slot, and commits nothing.
func (d dev) abandon(f load.File) (holder *swarm.Node) {
	d.t.Helper()
	operator, err := config.LoadClient(d.Config)
	check(d.t, err)
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	encoded, err := rogue.Pack(code, f)
	check(d.t, err)
	c := rogue.New(operator.Self, operator.Keepers)
	defer c.Close()
	ticket, err := c.Offer(d.t.Context(), encoded)
	check(d.t, err)
	check(d.t, c.Send(d.t.Context(), ticket, encoded, 1))
	challenge := api.Challenge{Offsets: []int64{ticket.ID.Offset}}
	challenge.Shelf.Group = ticket.ID.Group
	_, err = api.Verify.Do(d.t.Context(), c.Client, ticket.Hosts[0], challenge)
	check(d.t, err)
	if f.Size < 1<<20 && ticket.ID.Offset == 0 { // On a slow machine an open group is sealed as idle, and it begins a new one. Others must join it.
		for _, other := range someFiles(34, slices.Repeat([]int64{1000}, 20)...) {
			d.put(other)
		}
	}
	return d.Node(ticket.Hosts[0].ID.String())
}

// The large file has a group to itself, so its shelf has no successor. The small
// one shares a group, so its slot goes with the seat.
func TestAbandonedSlotsAreHandedOverOrStayUntilAPurge(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 6, K: 2, N: 4, Keepers: 3, Code: "rs", Deadline: deadline})
	// So many that every keeper has a group open. Each goes alone, since one keeper takes a whole batch.
	stored, small, large := someFiles(31, slices.Repeat([]int64{1000}, 60)...), load.NewFile(32, 2000), load.NewFile(33, 3<<20)
	for _, f := range stored {
		d.put(f)
	}
	first, leaver := d.abandon(small), d.abandon(large)
	if first != leaver {
		want(t, done, "host", "leave", "--dir", first.Dir)
	}
	if got := want(t, failed, "host", "leave", "--dir", leaver.Dir); !strings.Contains(got.stderr.String(), "1 shelf cannot be handed over: "+shelf.Name(d.usageOf(leaver).Shelves[0])) {
		t.Fatal(got)
	}
	d.awaitStatus("the stray shelf", func(r api.SwarmReport) bool { return r.Strays == 1 && r.StuckStrays == 1 })
	at := slices.IndexFunc(d.Hosts(), func(h *swarm.Node) bool { _, err := d.slotOn(h, small, 0); return err == nil })
	if at < 0 || d.Hosts()[at] == first {
		t.Fatal("the small file's slot was not handed over")
	}
	successor := d.Hosts()[at]

	want(t, usage, "purge", "--dir", d.networkDir(), "--yes")
	type line struct {
		Host   string
		CIDs   []string
		Stray  bool `json:"leftover"`
		Purged bool
	}
	wantLines := func(purged bool, got *outcome) error {
		all := lines[line](t, got)
		for _, l := range []line{{successor.ID, []string{small.CID}, false, purged}, {leaver.ID, []string{large.CID}, true, purged}} {
			if len(all) != 2 || !slices.ContainsFunc(all, func(other line) bool { return fmt.Sprint(other) == fmt.Sprint(l) }) {
				return fmt.Errorf("want %v from %v", l, got)
			}
		}
		return nil
	}
	before(t, time.Now().Add(waitLimit), func() error { return wantLines(false, want(t, done, "purge", "--json", "--dir", d.networkDir())) })
	_, err := d.slotOn(successor, small, 0)
	check(t, err)

	check(t, wantLines(true, want(t, done, "purge", "--json", "--dir", d.networkDir(), "--yes")))
	if _, err := d.slotOn(successor, small, 0); err == nil {
		t.Error("the purged slot is still there")
	}
	want(t, done, "host", "leave", "--dir", leaver.Dir)
	d.awaitStatus("no stray shelf", func(r api.SwarmReport) bool { return r.Strays == 0 })
	want(t, done, "verify", "--config", d.Config, stored[0].CID)
}
