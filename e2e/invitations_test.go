package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// invitedSeats is how many seats of 4 are for invited hosts, when any 2 give the file.
const invitedSeats = 3

// awaitInvitations waits until `invitation list` counts so many hosts under each name. Guests have no name.
func awaitInvitations(t *testing.T, network string, hosts map[string]int) {
	t.Helper()
	before(t, time.Now().Add(waitLimit), func() error {
		got, counted := run(t, "invitation", "list", "--json", "--dir", network), map[string]int{}
		for _, line := range lines[struct {
			Name  string
			Hosts int
		}](t, got) {
			counted[line.Name] += line.Hosts
		}
		for name, count := range hosts {
			if got.status != done || counted[name] != count {
				return fmt.Errorf("want %v: %v", hosts, got)
			}
		}
		return nil
	})
}

// wantNoSecretIn fails if any file under dir, but the invitation's own, has its secret in one of the usual encodings.
func wantNoSecretIn(t *testing.T, dir, invitation string) {
	t.Helper()
	_, secret, err := config.LoadInvitation(invitation)
	check(t, err)
	seed := []byte(secret[:32])
	forms := [][]byte{seed, hex.AppendEncode(nil, seed)}
	for skip := range 3 { // Base64 depends on where the bytes begin.
		part := seed[skip:][:30]
		forms = append(forms, base64.RawURLEncoding.AppendEncode(nil, part), base64.RawStdEncoding.AppendEncode(nil, part))
	}
	check(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil // A running node may have just removed it.
		}
		text, _ := os.ReadFile(path)
		if has := slices.ContainsFunc(forms, func(form []byte) bool { return bytes.Contains(text, form) }); has != (path == invitation) {
			t.Errorf("%s has the secret: %v", path, has)
		}
		return nil
	}))
}

func TestAnInvitationIsUsedRevokedAndReplaced(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: deadline})
	network, files := d.networkDir(), someFiles(60, 1000, 2<<20)
	d.put(files...)
	wantNoSecretIn(t, d.Dir, d.invitation())

	// Guests become invited when they are started with a private invitation, and stay so on an empty disk.
	dir := t.TempDir()
	stop := start(t, "host", dir, "--join", filepath.Join(network, "guest-invitation.txt"), "--listen", loopback(freePorts(2)), "--count", "2")
	awaitInvitations(t, network, map[string]int{"default": 4, "": 2})
	if got := want(t, done, "host", "status", "--dir", dir); !strings.Contains(got.stdout.String(), "guest: it gets only seats") {
		t.Errorf("%v", got)
	}
	alice := lines[struct{ File string }](t, want(t, done, "invitation", "add", "--json", "--dir", network, "alice"))[0].File
	stop()
	stop = start(t, "host", dir, "--join", alice)
	awaitInvitations(t, network, map[string]int{"alice": 2, "": 0})
	stop()
	wantNoSecretIn(t, dir, alice)
	want(t, usage, "host", "--dir", dir, "--count", "3")
	check(t, os.RemoveAll(config.DataDir(config.NthDir(dir, 0))))
	start(t, "host", dir)
	awaitReport(t, dir, func(r volunteer.Report) bool {
		return r.Running != nil && !r.Running.PingedAt.IsZero() && r.Invited && r.Invitation == "alice"
	})

	// A revocation that would stop stores is first only shown. It loses nothing.
	leaked := filepath.Join(t.TempDir(), "leaked.txt")
	check(t, os.Link(d.invitation(), leaked))
	if got := want(t, usage, "invitation", "revoke", "--dir", network, "default"); !strings.Contains(got.stderr.String(), "Stores would be refused") {
		t.Errorf("%v", got)
	}
	awaitInvitations(t, network, map[string]int{"default": 4, "alice": 2})
	want(t, done, "invitation", "revoke", "--dir", network, "default", "--yes")
	awaitInvitations(t, network, map[string]int{"default": 0, "alice": 2, "": 4})
	d.tryPut(busy, append(someFiles(61, 1000), files[0]), "--timeout", "3s")
	d.get(files...)

	// A host of the revoked invitation takes a new one, and a start with the old one does not undo that.
	host := d.Hosts()[0]
	d.kill(host)
	awaitReport(t, host.Dir, func(r volunteer.Report) bool { return !r.Invited && r.Invitation == "default" })
	check(t, host.RestartAs(swarm.WithFlag(host.Argv, "--join", alice)))
	awaitInvitations(t, network, map[string]int{"alice": 3})
	d.kill(host)
	check(t, host.RestartAs(swarm.WithFlag(host.Argv, "--join", leaked)))
	awaitReport(t, host.Dir, func(r volunteer.Report) bool { return r.Running != nil && r.Invited && r.Invitation == "alice" })

	// The admin invites the others.
	want(t, done, "invitation", "hosts", "--dir", network)
	want(t, done, "invitation", "hosts", "--dir", network, "--yes")
	awaitInvitations(t, network, map[string]int{"alice": 3, "existing": 3, "": 0})
	d.tryPut(done, append(someFiles(61, 1000), files...), "--timeout", waitLimit.String())
	d.get(files...)
}

func TestAStolenKeyTakesOnlyTheGuestsSeat(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: deadline})
	file := someFiles(62, 2<<20)[0]
	d.put(file)
	key, err := config.LoadKey(d.Keepers()[0].Dir)
	check(t, err)
	th, holders := newThief(d, key, 4), d.holders(file)
	d.kill(d.Keepers()[0]) // or repair would race the thief
	for index, victim := range holders {
		err := th.rob(t.Context(), d.peerOf(victim))
		if kept := len(d.usageOf(victim).Shelves) > 0; kept != (index < invitedSeats) || kept != (rpc.CodeOf(err) == rpc.Denied) {
			t.Errorf("seat %d: kept %v, %v", index, kept, err)
		}
	}
}

// The thief has a copy of the only keeper's folder from when the network was open, and so a true set that says so.
func TestAStolenKeeperThatCallsTheNetworkOpenGetsNothingAcknowledged(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(11)
	in := func(names ...string) string { return filepath.Join(append([]string{root}, names...)...) }
	want(t, done, "init", "--open", "--dir", in("net"), "--code", "rs", "--k", "2", "--n", "4", "--deadline", deadline.String(), loopback(port))
	check(t, os.CopyFS(in("stolen"), os.DirFS(in("net"))))
	op, thief := operator{t, in("net", "operator.toml")}, operator{t, in("stolen", "operator.toml")}

	stopKeeper := start(t, "keeper", in("net", "keeper-1"))
	stopHosts := start(t, "host", in("hosts"), "--join", in("net", "invitation.txt"), "--listen", loopback(port+3), "--count", "4")
	op.awaitStoring(1, 4)
	want(t, done, "invitation", "hosts", "--dir", in("net"), "--close")
	want(t, done, "invitation", "hosts", "--dir", in("net"), "--close", "--yes")
	if o := want(t, done, "invitation", "list", "--dir", in("stolen")); strings.Contains(o.String(), "network is open") {
		t.Errorf("the old copy goes by its own set: %v", o)
	}
	op.put(someFiles(63, 1000)...)
	stopHosts()
	stopKeeper()

	start(t, "keeper", in("stolen", "keeper-1"))
	start(t, "host", in("thiefs"), "--join", in("stolen", "guest-invitation.txt"), "--listen", loopback(port+7), "--count", "4")
	thief.awaitStoring(1, 4)
	files := someFiles(64, 1000, 2000)
	thief.put(files[0]) // so that one is a duplicate
	for _, f := range files {
		check(t, f.WriteFile(in(f.CID)))
		before(t, time.Now().Add(waitLimit), func() error {
			got := run(t, "put", "--config", op.config, "--timeout", "2s", "--list", in("list"), "--remove", "--min-age", "0s", in(f.CID))
			if _, err := os.Stat(in(f.CID)); err != nil || got.status != busy && got.status != unavailable {
				t.Fatalf("%v: %v", got, err)
			} else if !strings.Contains(got.stderr.String(), "it is a guest") {
				return fmt.Errorf("the store ended before it came to the vouchers: %v", got)
			}
			return nil
		})
	}
}

func TestTheReleasedNetworkIsOpenUntilItsHostsAreInvited(t *testing.T) {
	t.Parallel()
	r := unpackReleased(t, format1)
	network, stopKeepers := r.admin(""), r.startKeepers()
	stopFirst := start(t, "host", r.host(1))
	for i := 2; i <= releasedHosts; i++ {
		start(t, "host", r.host(i))
	}
	r.awaitStoring(releasedKeepers, releasedHosts)
	awaitReport(t, r.host(1), func(r volunteer.Report) bool { return r.Open && !r.Invited })

	closing := []string{"invitation", "hosts", "--dir", network, "--close", "--yes"}
	want(t, usage, closing...)
	want(t, done, closing[:len(closing)-1]...)

	// A host that joins after the admin has looked is not invited. One that is away is, once it is back.
	start(t, "host", r.host(releasedHosts+1), "--join", r.admin("invitation.txt"), "--listen", r.spareAddr)
	awaitInvitations(t, network, map[string]int{"": releasedHosts + 1})
	stopFirst()
	want(t, unavailable, closing...)
	start(t, "host", r.host(1))
	r.awaitDone(closing...)
	awaitReport(t, r.host(1), func(r volunteer.Report) bool { return !r.Open && r.Invited })
	if _, secret, err := config.LoadInvitation(r.admin("invitation.txt")); err != nil || secret != nil {
		t.Errorf("invitation.txt, which may have been published, has become private or useless: %v", err)
	}

	// The vouchers outlast the catalog.
	stopKeepers()
	for i := 1; i <= releasedKeepers; i++ {
		check(t, os.RemoveAll(config.DataDir(r.keeper(i))))
	}
	r.startKeepers("--restored")
	awaitInvitations(t, network, map[string]int{"existing": releasedHosts, "": 1})
	r.awaitFiles(releasedLists...)
	r.tryPut(done, someFiles(65, 1000), "--timeout", waitLimit.String())
}
