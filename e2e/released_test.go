package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

var releasedLists = []string{"msr-sealed.txt", "rs-sealed.json", "rs-open.txt"}

const (
	releasedFiles = 5 + 8     // under each of the two codes
	releasedSlots = 5*5 + 8*4 // which have 5 and 4 slots for a file
)

func TestANetworkThatTheReleaseStoredGoesOnWorking(t *testing.T) {
	t.Parallel()
	r := unpackReleased(t, format1)
	check(t, r.checkDisks(1, releasedHosts))
	stopKeepers, stopFirstHost := r.startKeepers(), start(t, "host", r.host(1))
	for i := 2; i <= releasedHosts; i++ {
		start(t, "host", r.host(i))
	}
	r.awaitStoring(releasedKeepers, releasedHosts)
	r.awaitProofs(releasedLists...)
	r.awaitFiles(releasedLists...)

	// Only the catalog knows how much of her quota Alice has used.
	operator{t, r.admin("alice.toml")}.tryPut(denied, someFiles(40, 1<<20))
	operator{t, r.admin("bob.toml")}.tryPut(denied, someFiles(40, 1000))

	// The first host has a slot of every file. A host that joins by the old invitation may take some.
	start(t, "host", r.host(releasedHosts+1), "--join", r.admin("invitation.txt"), "--listen", r.spareAddr)
	r.awaitStoring(releasedKeepers, releasedHosts+1)
	stopFirstHost()
	before(t, time.Now().Add(waitLimit), func() error { return r.checkDisks(2, releasedHosts+1) })
	r.awaitProofs(releasedLists...)

	// Files that are stored again have the roots that they had, and take no more room.
	r.awaitStoring(releasedKeepers, releasedHosts)
	type rootLine struct{ Path, CID, Root string }
	old, err := os.ReadFile(r.list("rs-sealed.json"))
	check(t, err)
	again := lines[rootLine](t, want(t, done, "put", "--json", "--config", r.config, r.originals("rs-sealed")))
	for _, line := range lines[rootLine](t, &outcome{stdout: *bytes.NewBuffer(old)}) {
		if !slices.Contains(again, line) {
			t.Errorf("the release stored %v, which is not among %v", line, again)
		}
	}
	want(t, done, "put", "--config", r.config, r.originals("rs-open"))
	r.awaitCount(releasedFiles)
	fresh := someFiles(41, 1000)
	r.put(fresh...)
	r.awaitCount(releasedFiles + 1)

	// The catalog is lost, and is rebuilt from the shelves.
	stopKeepers()
	for i := 1; i <= releasedKeepers; i++ {
		check(t, os.RemoveAll(config.DataDir(r.keeper(i))))
	}
	r.startKeepers("--restored")
	r.awaitProofs(releasedLists...)
	r.awaitFiles(releasedLists...)
	r.awaitCount(releasedFiles + 1)
	r.get(fresh...)

	// The admin's folder still issues keys that the swarm takes.
	want(t, done, "operator", "add", "--dir", r.admin(""), "carol")
	r.awaitDone("verify", "--config", r.admin("carol.toml"), fresh[0].CID)
}

// A lone host is short of the two slots that these files need, so the others must come from the trash.
func TestTheTrashThatTheReleaseLeftIsRead(t *testing.T) {
	t.Parallel()
	const hostWithTrash, loneHolder = 4, 7
	r := unpackReleased(t, format1)
	r.startKeepers()
	r.awaitCount(releasedFiles) // before any host could have told the keepers
	start(t, "host", r.host(hostWithTrash))
	start(t, "host", r.host(loneHolder))
	r.awaitFiles("msr-sealed.txt")
}

// An open shelf has no packing list, so only its log can name a slot that has lost its header.
func TestTheLogThatTheReleaseWroteIsRead(t *testing.T) {
	t.Parallel()
	r := unpackReleased(t, format1)
	inspect := func() []shelf.Report {
		return lines[shelf.Report](t, want(t, done, "inspect", "--json", "--dir", r.host(1)))
	}
	slots := inspect()
	victim := slots[slices.IndexFunc(slots, func(s shelf.Report) bool { return !s.Sealed })]
	file, err := os.OpenFile(victim.File, os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("rot"), victim.Offset/4096*4096) // A small file's body starts in the page of its header.
	check(t, err)
	if victim.OK = false; !slices.Contains(inspect(), victim) {
		t.Errorf("inspect does not show %+v", victim)
	}
}

func (r released) startKeepers(flags ...string) (stop func()) {
	var stops []func()
	for i := 1; i <= releasedKeepers; i++ {
		stops = append(stops, start(r.t, "keeper", r.keeper(i), flags...))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// checkDisks returns nil if a range of hosts has every slot of the archive's files, and no bad slot.
func (r released) checkDisks(firstHost, lastHost int) error {
	slots := map[string]bool{}
	for i := firstHost; i <= lastHost; i++ {
		got := run(r.t, "inspect", "--json", "--dir", r.host(i))
		if got.status != done {
			return fmt.Errorf("%v", got)
		}
		for _, slot := range lines[swarm.StoredSlot](r.t, got) {
			if !slot.OK {
				return fmt.Errorf("host %d has a bad slot: %+v", i, slot)
			} else if filepath.Ext(slot.File) == ".shelf" { // whose name has the group and the index
				slots[slot.CID+filepath.Base(slot.File)] = true
			}
		}
	}
	if len(slots) != releasedSlots {
		return fmt.Errorf("hosts %d to %d have %d slots, want %d", firstHost, lastHost, len(slots), releasedSlots)
	}
	return nil
}

// awaitDone repeats a command until it succeeds.
func (r released) awaitDone(args ...string) {
	r.t.Helper()
	before(r.t, time.Now().Add(waitLimit), func() error {
		if got := run(r.t, args...); got.status != done {
			return fmt.Errorf("%v", got)
		}
		return nil
	})
}

// awaitProofs waits until every slot of the lists has been proved.
func (r released) awaitProofs(lists ...string) {
	r.t.Helper()
	for _, list := range lists {
		r.awaitDone("verify", "--config", r.config, "--list", r.list(list))
	}
}

// awaitCount waits until status counts so many files.
func (r released) awaitCount(files int64) {
	r.t.Helper()
	before(r.t, time.Now().Add(waitLimit), func() error {
		got := run(r.t, "status", "--json", "--config", r.config)
		if got.status != done || lines[swarm.Status](r.t, got)[0].Files != files {
			return fmt.Errorf("want %d files: %v", files, got)
		}
		return nil
	})
}

// awaitFiles restores lists with the reader's config, and compares each file with its original.
func (r released) awaitFiles(lists ...string) {
	r.t.Helper()
	for _, list := range lists {
		r.awaitRestore(list, "--config", r.admin("reader.toml"), "--list", r.list(list))
	}
}

// awaitRestore runs get with some flags until it succeeds, and compares each file with its original.
func (r released) awaitRestore(folder string, flags ...string) {
	r.t.Helper()
	into, originals := r.t.TempDir(), os.DirFS(r.originals(folder))
	r.awaitDone(append([]string{"get", "--into", into}, flags...)...)
	check(r.t, fs.WalkDir(originals, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		original, err := fs.ReadFile(originals, path)
		check(r.t, err)
		if restored, err := os.ReadFile(filepath.Join(into, path)); err != nil || !bytes.Equal(restored, original) {
			return fmt.Errorf("%s of %s was not restored as it was stored (%v)", path, folder, err)
		}
		return nil
	}))
}
