package devswarm

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestDevRefusesANetworkThatItDidNotMake(t *testing.T) {
	for _, ranBefore := range []bool{false, true} {
		s := &swarm{Options: DefaultOptions, dir: t.TempDir()}
		if s.Hosts = 1; ranBefore {
			if err := s.prepare(); err != nil {
				t.Fatal(err)
			} else if err := os.RemoveAll(networkDir(s.dir)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := admin.Init(networkDir(s.dir), config.DefaultSettings, []string{"a.invalid"}, 0); err != nil {
			t.Fatal(err)
		}
		record := filepath.Join(networkDir(s.dir), "network.toml")
		before, _ := os.ReadFile(record)
		s = &swarm{Options: s.Options, dir: s.dir}
		s.Settings.N--
		err := s.prepare()
		if after, _ := os.ReadFile(record); rpc.CodeOf(err) != rpc.Usage || string(after) != string(before) {
			t.Errorf("dev had run here: %v; it gave %v", ranBefore, err)
		}
	}
}
