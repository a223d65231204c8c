package cli

import (
	"os"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/host/shelf/shelftest"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func TestAHostMakesNoNewKeyForOldShelves(t *testing.T) {
	dir, admin := t.TempDir(), identity.NewNetwork()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	self, err := hostKey(dir, admin.Network())
	check(err)
	store, err := shelf.Open(disk.Dir(config.DataDir(dir)), shelf.Options{Host: self})
	check(err)
	check(store.Create(shelftest.New(admin.Issue(identity.Keeper, identity.Grant{}), self.ID()).SignedLabel(1)))
	check(os.Remove(config.KeyFile(dir)))

	for range 2 { // The first try must leave no key for the second.
		if _, err := hostKey(dir, admin.Network()); rpc.CodeOf(err) != rpc.Usage {
			t.Fatalf("with a shelf and no key: %v", err)
		}
	}
	check(config.SaveKey(dir, identity.NewAnyone(admin.Network())))
	if _, err := hostKey(dir, admin.Network()); rpc.CodeOf(err) != rpc.Usage {
		t.Fatalf("with a shelf and another host's key: %v", err)
	}
	check(config.WriteFile(config.KeyFile(dir), self.EncodePEM()))
	_, err = hostKey(dir, admin.Network())
	check(err)

	check(os.Remove(config.KeyFile(dir)))
	check(os.RemoveAll(config.DataDir(dir)))
	_, err = hostKey(dir, admin.Network())
	check(err)
}
