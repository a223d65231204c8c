package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// withNames describes an archive whose catalog was lost once, after which the names "resumed" and "bucket" were resumed.
type withNames struct {
	release
	lists     []string
	resumedAt uint64            // the number that both resumes took
	others    map[string]string // more versions, and the folders that they were made from
	sides     []string          // what the admin signs; nil if the release had sides
}

var (
	secondRelease = withNames{format2, []string{"rs.txt", "lanes.json", "lanes-open.txt"}, 1_000_000, nil, []string{"--none"}}
	thirdRelease  = withNames{format3, []string{"lanes.json", "lanes-open.txt"}, 6_475_507_000_000,
		map[string]string{bobsName + "@1": "revoked-1", bobsName + "@2": "revoked"}, []string{"default", "university", "library"}}
	fourthRelease = withNames{format4, []string{"lanes.json", "lanes-open.txt", "running.json"}, 8_090_129_000_000,
		map[string]string{"mirrored@8090129000001": "mirrored-1", "mirrored@8090129000002": "mirrored"}, nil}
)

// bobsName has two versions in the third release's archive. Their signer has been revoked.
const bobsName = "revoked~49f43b9636250b99f3a63e5ad4dd2697e5a63f585bc0a8e7fea2223c126bf3a1"

func TestANetworkThatTheSecondReleaseStoredGoesOnWorking(t *testing.T) {
	t.Parallel()
	secondRelease.goOn(t)
}

func TestANetworkThatTheThirdReleaseStoredGoesOnWorking(t *testing.T) {
	t.Parallel()
	r := thirdRelease.goOn(t)

	// The catalog has just been rebuilt, so only the hosts knew that the admin had lowered Alice's quota, and had revoked Bob.
	r.awaitStoring(releasedKeepers, releasedHosts)
	operator{t, r.admin("alice.toml")}.tryPut(denied, someFiles(41, 3<<20))
	operator{t, r.admin("bob.toml")}.tryPut(denied, someFiles(42, 1000))
	r.awaitDone("name", "resume", "--config", r.admin("carol.toml"), "revoked@2")
	r.awaitRestore("revoked", "--config", r.admin("carol.toml"), "--name", "revoked")
}

func TestANetworkThatTheFourthReleaseStoredGoesOnWorking(t *testing.T) {
	t.Parallel()
	fourthRelease.goOn(t)
}

// The host runs alone, so the right pages can come only from its .repair file.
func TestARepairThatTheThirdReleaseBeganIsFinished(t *testing.T) {
	t.Parallel()
	r := unpackReleased(t, format3)
	mender := r.host(2)
	isDamaged := func() bool {
		slots := lines[swarm.StoredSlot](t, want(t, done, "inspect", "--json", "--dir", mender))
		return slices.ContainsFunc(slots, func(s swarm.StoredSlot) bool { return !s.OK })
	}
	if !isDamaged() {
		t.Fatal("the archive has no damaged slot")
	}
	start(t, "host", mender)
	before(t, time.Now().Add(waitLimit), func() error {
		if left, _ := filepath.Glob(filepath.Join(config.DataDir(mender), "*.repair")); len(left) > 0 || isDamaged() {
			return fmt.Errorf("the repair is not finished; left: %v", left)
		}
		return nil
	})
}

// goOn reads all of the archive, and does so again after a host is lost, with no keeper, and after the catalog is lost.
func (a withNames) goOn(t *testing.T) released {
	r := unpackReleased(t, a.release)
	stopKeepers, stopFirstHost := r.startKeepers(), start(t, "host", r.host(1))
	for i := 2; i <= releasedHosts; i++ {
		start(t, "host", r.host(i))
	}
	if a.sides != nil {
		a.signSides(r)
	}
	r.awaitStoring(releasedKeepers, releasedHosts)
	r.awaitProofs(a.lists...)
	r.awaitFiles(a.lists...)
	a.awaitNumberedVersions(r)
	for _, name := range []string{"resumed", "bucket"} {
		r.awaitRestore(name, "--config", r.config, "--name", name)
	}
	before(t, time.Now().Add(waitLimit), func() error {
		got := want(t, unavailable, "ls", "--json", "--config", r.config, "unresumed")
		if !strings.Contains(got.String(), "catalog_lost") {
			return fmt.Errorf("a name that was never resumed does not ask for that: %v", got)
		}
		return nil
	})
	operator{t, r.admin("alice.toml")}.tryPut(denied, someFiles(40, 3<<20))

	// A host joins by an old invitation, and the first host's slots are rebuilt.
	start(t, "host", r.host(releasedHosts+1), "--join", r.admin("invitation-university.txt"), "--listen", r.spareAddr)
	r.awaitStoring(releasedKeepers, releasedHosts+1)
	stopFirstHost()
	r.awaitProofs(a.lists...)
	for _, name := range []string{"resumed", "bucket"} {
		r.awaitDone("verify", "--config", r.config, "--name", name)
	}

	// The resumed name goes on from its last number.
	r.awaitStoring(releasedKeepers, releasedHosts)
	check(t, os.CopyFS(r.originals("extended"), os.DirFS(r.originals("resumed"))))
	check(t, os.WriteFile(filepath.Join(r.originals("extended"), "newest"), []byte("after the upgrade"), 0o600))
	r.awaitDone("put", "--config", r.config, "--name", "resumed", r.originals("extended"))
	r.awaitRestore("extended", "--config", r.config, "--name", fmt.Sprint("resumed@", a.resumedAt+2))

	// Everything is read with no keeper, and again from a catalog that is rebuilt from the shelves.
	stopKeepers()
	r.awaitFiles(a.lists...)
	for i := 1; i <= releasedKeepers; i++ {
		check(t, os.RemoveAll(config.DataDir(r.keeper(i))))
	}
	r.startKeepers("--restored")
	r.awaitProofs(a.lists...)
	r.awaitFiles(a.lists...)
	a.awaitNumberedVersions(r)
	return r
}

// signSides takes the step that an upgrade needs before it stores again. Files are read and proved without it.
func (a withNames) signSides(r released) {
	r.awaitProofs(a.lists...)
	r.awaitFiles(a.lists...)
	before(r.t, time.Now().Add(waitLimit), func() error {
		if got := run(r.t, "status", "--config", r.config); !strings.Contains(got.String(), "the admin has yet to sign") {
			return fmt.Errorf("status does not ask for sides: %v", got)
		}
		return nil
	})
	r.tryPut(busy, someFiles(43, 1000), "--timeout", "3s")
	r.awaitDone(append([]string{"invitation", "sides", "--dir", r.admin("")}, a.sides...)...)
}

// awaitNumberedVersions restores each version that the archive has the originals of.
func (a withNames) awaitNumberedVersions(r released) {
	r.t.Helper()
	common := map[string]string{
		"unresumed@1": "unresumed", "resumed@1": "resumed-1", fmt.Sprint("resumed@", a.resumedAt+1): "resumed", fmt.Sprint("bucket@", a.resumedAt+4): "bucket",
	}
	for _, versions := range []map[string]string{common, a.others} {
		for version, folder := range versions {
			r.awaitRestore(folder, "--config", r.config, "--name", version)
		}
	}
}
