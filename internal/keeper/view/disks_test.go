package view

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

func TestADiskCountsOnceAndOnlyWithinAMachine(t *testing.T) {
	hosts := []struct {
		machine      string
		disk         uint32
		free, onDisk int64
		own          int64
		beside       int
	}{
		{"a", 1, 100, 100, 50, 1},
		{"a", 1, 130, 100, 80, 1}, // 30 is its own old trash
		{"a", 2, 100, 100, 100, 0},
		{"a stranger", 1, 100, 100, 100, 0},
		{"limited", 1, 40, 100, 40, 1},
		{"limited", 1, 40, 100, 40, 1},
		{"unknown", 0, 100, 0, 100, 0},
		{"unknown", 0, 100, 0, 100, 0},
	}
	var v View
	for i, h := range hosts {
		v.Add(Host{
			Host: placement.Host{Num: group.HostNum(i + 1), Machine: h.machine}, Record: catalog.Host{Standing: api.Good}, Shelves: 1,
			Status: Status{DiskID: h.disk, Free: h.free, FreeOnDisk: h.onDisk},
		})
	}
	v.ShareDisks()
	for i, want := range hosts {
		if h := v.Host(group.HostNum(i + 1)); h.OwnFree() != want.own || h.ShelvesBeside != want.beside {
			t.Errorf("%+v has %d bytes, and %d shelves beside it", want, h.OwnFree(), h.ShelvesBeside)
		}
	}
}
