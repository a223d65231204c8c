package e2e

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

func (d dev) invitation() string { return filepath.Join(d.Dir, "network", "invitation.txt") }

// awaitReport returns the first status of a host that is ok.
func awaitReport(t *testing.T, dir string, ok func(volunteer.Report) bool) (r volunteer.Report) {
	t.Helper()
	before(t, time.Now().Add(waitLimit), func() error {
		got := run(t, "host", "status", "--json", "--dir", dir)
		reports := lines[volunteer.Report](t, got)
		if len(reports) == 0 || reports[0].NotJoined && got.status != failed || !reports[0].NotJoined && got.status != done {
			t.Fatal(got)
		} else if r = reports[0]; !ok(r) {
			return fmt.Errorf("not the status wanted: %v", got)
		}
		return nil
	})
	return r
}

func standing(s api.Standing) func(volunteer.Report) bool {
	return func(r volunteer.Report) bool { return r.Account != nil && r.Account.Standing == s }
}

func warns(of string) func(volunteer.Report) bool {
	return func(r volunteer.Report) bool { return strings.Contains(strings.Join(r.Warnings, "\n"), of) }
}

func TestLeaving(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: 3 * time.Minute})
	files, leaver := someFiles(20, 1000, 300<<10, 1<<20), d.Hosts()[0]
	d.put(files...)

	// With nobody to take its shelves, it is never safe.
	want(t, done, "host", "leave", "--no-wait", "--dir", leaver.Dir)
	if r := awaitReport(t, leaver.Dir, warns("too few other hosts")); r.Safe || r.Account.Seats == 0 {
		t.Fatalf("%+v", r)
	}
	if got := want(t, failed, "host", "leave", "--timeout", "1ms", "--dir", leaver.Dir); !strings.Contains(got.stderr.String(), "no progress") {
		t.Fatal(got)
	}
	want(t, done, "host", "leave", "--cancel", "--dir", leaver.Dir)
	awaitReport(t, leaver.Dir, standing(api.Good))

	// The request is taken while it is stopped, and holds after a crash.
	d.kill(leaver)
	if r := awaitReport(t, leaver.Dir, standing(api.Silent)); !strings.Contains(r.Why, "back within 30s") {
		t.Errorf("it is silent because %q", r.Why)
	}
	want(t, done, "host", "leave", "--no-wait", "--dir", leaver.Dir)
	awaitReport(t, leaver.Dir, warns("the host is not running"))
	check(t, leaver.Restart())
	awaitReport(t, leaver.Dir, standing(api.Leaving))

	start(t, "host", t.TempDir(), "--join", d.invitation(), "--listen", fmt.Sprint("127.0.0.1:", freePorts(1)))
	if r := lines[volunteer.Report](t, want(t, done, "host", "leave", "--json", "--dir", leaver.Dir))[0]; !r.Safe {
		t.Fatalf("%+v", r)
	}
	d.kill(leaver)
	want(t, done, "host", "leave", "--dir", leaver.Dir) // Its data is there, so it need not run.
	for _, f := range files {
		want(t, done, "verify", "--config", d.Config, f.CID)
	}
}

func TestAHostThatCannotBeCalledIsToldWhatToDo(t *testing.T) {
	t.Parallel()
	d, port := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: time.Minute}), freePorts(1)
	// Too long a path for a socket's name.
	dir, listen := filepath.Join(t.TempDir(), strings.Repeat("deep", 30)), fmt.Sprint("127.0.0.1:", port)
	stop := start(t, "host", dir, "--join", d.invitation(), "--listen", listen, "--advertise", "127.0.0.1:1", "--link", "80mbit", "--up", "8mbit")
	before(t, time.Now().Add(waitLimit), func() error { _, err := os.Stat(filepath.Join(dir, "socket")); return err })
	r := awaitReport(t, dir, warns(fmt.Sprint("cannot call this host at 127.0.0.1:1. What to do: check that --advertise leads to this machine's TCP port ", port)))
	if !r.NotJoined || r.Account != nil || r.Running.Up.Limit != 1e6 || r.Running.Down.Limit != 1e7 {
		t.Errorf("%+v, %+v", r, r.Running)
	}
	failedJoins := func() []api.FailedJoin {
		return lines[api.FailedJoin](t, want(t, done, "failed-joins", "--json", "--dir", filepath.Join(d.Dir, "network")))
	}
	if got := failedJoins(); len(got) != 1 || got[0].Host != r.ID || !strings.Contains(got[0].Reason, "could not call this host back at 127.0.0.1:1") {
		t.Errorf("the admin sees %+v", got)
	}

	stop()
	start(t, "host", dir, "--advertise", "")
	awaitReport(t, dir, func(r volunteer.Report) bool {
		return standing(api.Good)(r) && len(r.Warnings) == 0 && r.Running.Addr == listen
	})
	before(t, time.Now().Add(waitLimit), func() error { // The keeper lists it until its next count of hosts.
		if got := failedJoins(); len(got) > 0 {
			return fmt.Errorf("now that it has joined, the admin sees %+v", got)
		}
		return nil
	})
}

func TestVerifyNamesTheSlotsThatFail(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4})
	files := someFiles(21, 0, 1000, 900<<10)
	d.put(files...)
	type line struct {
		Code     string
		Proved   int
		Unproved []struct {
			Index        int
			Host, Reason string
		}
	}
	verify := func(status int, args ...string) []line {
		t.Helper()
		return lines[line](t, want(t, status, append([]string{"verify", "--json", "--config", d.Config}, args...)...))
	}
	if got := verify(done, files[0].CID, files[1].CID, files[2].CID); len(got) != 3 || slices.ContainsFunc(got, func(l line) bool { return l.Proved != 4 }) {
		t.Fatalf("%+v", got)
	}
	verify(notFound, someFiles(22, 10)[0].CID)
	want(t, denied, "verify", "--config", filepath.Join(d.Dir, "network", "reader.toml"), files[1].CID)

	// With two hosts down, the third cannot repair its slot behind the test's back.
	hosts := d.holders(files[2])
	d.kill(hosts[0])
	if got := verify(failed, files[2].CID)[0]; got.Proved != 3 || got.Unproved[0].Host != hosts[0].ID {
		t.Errorf("%+v", got)
	}
	d.kill(hosts[1])
	d.overwrite(hosts[2], files[2], 2, 1<<30)
	if got := verify(unavailable, files[2].CID)[0]; got.Proved != 1 || got.Unproved[2].Reason != "its host has lost it" {
		t.Errorf("%+v", got)
	}
}

func TestLoweringTheSpaceShedsJustEnough(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 6, K: 2, N: 4, Keepers: 3, Deadline: 3 * time.Minute})
	var files []load.File
	var host *swarm.Node
	var held volunteer.Report
	for seed := uint64(100); held.Shelves < 6; seed++ {
		more := someFiles(seed, slices.Repeat([]int64{2 << 20}, 4)...)
		d.put(more...)
		files, host = append(files, more...), d.Hosts()[0]
		held = awaitReport(t, host.Dir, standing(api.Good))
	}

	largestShelf := held.Used/int64(held.Shelves) + 100<<10 // They are alike, since a file this large has a group to itself.
	space := held.Used * 3 / 4
	check(t, host.RestartAs(swarm.WithFlag(host.Argv, "--space", fmt.Sprint(space))))
	r := awaitReport(t, host.Dir, func(r volunteer.Report) bool {
		return r.Space == space && r.Used <= space && standing(api.Good)(r) && r.Account.Seats == r.Shelves && len(r.Warnings) == 0
	})
	if slack := space / 8; r.Used-r.Trash < space-slack-largestShelf {
		t.Errorf("it had %d bytes in %d shelves, and kept only %d in %d", held.Used, held.Shelves, r.Used-r.Trash, r.Shelves)
	}
	for _, f := range files {
		want(t, done, "verify", "--config", d.Config, f.CID)
	}
}

// disguise moves a host to another port, and puts a liar at its address.
func (d dev) disguise(host *swarm.Node) *liar.Host {
	d.t.Helper()
	self, err := config.LoadKey(host.Dir)
	check(d.t, err)
	operator, err := config.LoadClient(d.Config)
	check(d.t, err)
	keeper, err := config.LoadKey(d.Keepers()[0].Dir)
	check(d.t, err)
	hidden := netip.AddrPortFrom(host.IP(), host.Addr.Port()+1).String()
	check(d.t, host.RestartAs(swarm.WithFlag(swarm.WithFlag(host.Argv, "--listen", hidden), "--advertise", host.Addr.String())))
	listener, err := net.Listen("tcp", host.Addr.String())
	check(d.t, err)
	mask := liar.New(liar.Config{Self: self, Real: hidden, Callers: []*identity.Self{operator.Self, keeper}})
	go mask.Serve(d.t.Context(), listener)
	return mask
}

func TestAHostThatServesNobodyIsFoundThoughNobodyReads(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 8, K: 2, N: 4, Deadline: 15 * time.Second})
	host := d.Hosts()[0]
	mask := d.disguise(host)
	shelves := func() int {
		usage, err := shelf.Measure(config.DataDir(host.Dir))
		check(t, err)
		return len(usage.Shelves)
	}
	for seed := uint64(300); shelves() < 3; seed++ {
		d.put(someFiles(seed, 2<<20)...)
	}
	mask.Behave(liar.Conduct{Vice: liar.Trickle})
	awaitReport(t, host.Dir, func(r volunteer.Report) bool { return r.Account != nil && r.Account.FailedReads > 0 })
}

func TestAHostIsWarnedTwiceBeforeItIsBanned(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 5, K: 2, N: 4, Deadline: 30 * time.Second})
	host := d.Hosts()[0]
	mask := d.disguise(host)
	var shelves []group.ShelfID
	for seed := uint64(200); len(shelves) < 3; seed++ {
		d.put(someFiles(seed, 2<<20)...)
		usage, err := shelf.Measure(config.DataDir(host.Dir))
		check(t, err)
		shelves = usage.Shelves
	}

	for i, lie := range shelves[:2] {
		mask.Behave(liar.Conduct{Vice: liar.Forge, Groups: []group.ID{lie.Group}})
		r := awaitReport(t, host.Dir, warns(fmt.Sprintf("given wrong bytes %d time", i+1)))
		if r.Account.Standing == api.Banned || r.Account.BanAt != 3 {
			t.Fatalf("%+v", r.Account)
		}
		before(t, time.Now().Add(waitLimit), func() error {
			log, err := os.ReadFile(host.LogFile())
			if warning := fmt.Sprintf(`will ban it; test its memory and disk" lies=%d ban_at=3`, i+1); !strings.Contains(string(log), warning) {
				return fmt.Errorf("the log lacks %q (%v):\n%s", warning, err, log)
			}
			return nil
		})
	}
	mask.Behave(liar.Conduct{Vice: liar.Forge})
	if r := awaitReport(t, host.Dir, standing(api.Banned)); !strings.Contains(r.Why, "join again in a new folder") {
		t.Errorf("it is banned because %q", r.Why)
	}
}
