package catalog

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestADiskThatFailsUnderTheSavedCatalogIsAnErrorAndNoCrash(t *testing.T) {
	failing := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
	d, err := openDatabase(errorfs.Wrap(vfs.NewMem(), failing), "index", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer d.close()
	failing.On()
	for range 2 {
		_ = d.apply([]write{{"key", []byte("value")}}) // It need not reach the disk yet.
		if err := d.flush(); err == nil {
			t.Fatal("a flush succeeded")
		}
		d.dirty.Store(true)
	}
}
