package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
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
