package cli

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func TestAHostWhoseDataIsNotThereIsNotSafeToDelete(t *testing.T) {
	n, dir := newTestNetwork(t), t.TempDir()
	api.AccountOf.Handle(n.keeper, func(context.Context, rpc.Caller, api.AccountRequest) (api.Account, error) {
		return api.Account{}, rpc.Errorf(rpc.NotFound, "restored keepers have not met it")
	})
	n.check(config.Host{Listen: ":7500", Invitation: n.Invitation()}.Save(dir))
	n.check(config.SaveKey(dir, identity.NewAnyone(n.Invitation().Network)))
	n.check(disk.WriteFile(disk.Dir(config.DataDir(dir)), "NOT_MOUNTED", []byte("a note"))) // A mount point without its disk.
	if out, err := runIn(t, dir, "host leave"); err == nil || !strings.Contains(err.Error(), "mount") {
		t.Errorf("leave gave %v, and said %s", err, out)
	}
	if out, _ := runIn(t, dir, "host status --json"); strings.Contains(out, `"safe_to_switch_off":true`) {
		t.Errorf("status said %s", out)
	}
}

func TestHostsAboveALoweredCountLeaveToo(t *testing.T) {
	n, dir := newTestNetwork(t), t.TempDir()
	settings := config.Host{Listen: ":7500", Invitation: n.Invitation()}
	for _, i := range []int{0, 2} {
		n.check(config.MakeDir(config.NthDir(dir, i)))
		n.check(settings.Save(config.NthDir(dir, i)))
	}
	settings.Count = 1
	n.check(settings.Save(dir))
	if n.run(dir, "host leave --no-wait"); !volunteer.Folder(config.NthDir(dir, 2)).Leaving() {
		t.Error("the third host was passed over")
	}
}

// B2490. An empty folder is what a mount point is without its disk.
func TestLeavingAndStayingFailForAHostWhoseDiskIsAway(t *testing.T) {
	for _, command := range []string{"host leave --no-wait", "host leave --cancel"} {
		n := newTestNetwork(t)
		dir := n.twoHosts(t)
		away := config.NthDir(dir, 0)
		n.check(os.RemoveAll(away))
		n.check(os.Mkdir(away, 0o700))
		if out, err := runIn(t, dir, command); err == nil || !strings.Contains(out, "only 1 of the 2 hosts") {
			t.Errorf("%s gave %v, and said %s", command, err, out)
		}
		if files, _ := os.ReadDir(away); len(files) > 0 {
			t.Errorf("%s wrote %v into the mount point", command, files)
		}
	}
}

// B2308
func TestAHostThatStatusCallsSafeHasLeftItsCount(t *testing.T) {
	for seats, remaining := range []int{1, 2} {
		n := newTestNetwork(t)
		api.AccountOf.Handle(n.keeper, func(context.Context, rpc.Caller, api.AccountRequest) (api.Account, error) {
			return api.Account{Standing: api.Leaving, Complete: true, Seats: seats}, nil
		})
		dir := n.twoHosts(t)
		leaver := config.NthDir(dir, 0)
		go volunteer.Folder(leaver).Serve(t.Context(), func() host.Status { return host.Status{} })
		for volunteer.Folder(leaver).Running() == nil {
			time.Sleep(time.Millisecond)
		}
		n.run(leaver, "host leave --no-wait")
		n.run(dir, "host status")
		n.check(os.RemoveAll(leaver))
		if folders, err := hostFolders(dir); len(folders) != remaining {
			t.Errorf("the host had %d seats, and the count is now %v: %v", seats, folders, err)
		}
	}
}

// twoHosts returns the folder of a --count whose hosts are stopped.
func (n *testNetwork) twoHosts(t *testing.T) string {
	dir, settings := t.TempDir(), config.Host{Listen: ":7500", Invitation: n.Invitation()}
	for i := range 2 {
		n.check(config.SaveKey(config.NthDir(dir, i), identity.NewAnyone(settings.Network)))
		n.check(settings.Save(config.NthDir(dir, i)))
	}
	settings.Count = 2
	n.check(settings.Save(dir))
	return dir
}
