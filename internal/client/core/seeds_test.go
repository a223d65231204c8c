package core_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B3280.
func TestARunningClientUsesHostsThatWereWrittenDownSinceItStarted(t *testing.T) {
	for name, save := range map[string]func(string, config.Invitation) error{
		"in the config":     func(path string, i config.Invitation) error { return config.Client{Invitation: i}.Save(path) },
		"beside the config": config.SaveLearned,
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := NewSwarm(t, 1, 0)
			path, invitation := filepath.Join(t.TempDir(), "reader.toml"), s.Invitation(s.Keepers[0].Peer)
			if err := (config.Client{Invitation: invitation}).Save(path); err != nil {
				t.Fatal(err)
			}
			c, err := client.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			seeds := wiring.Of(c).Core.Seeds
			if seeds.Any() {
				t.Fatalf("it begins with %v", seeds.Known())
			}
			invitation.Hosts = []rpc.Peer{{ID: identity.ID{1}, Addr: "host.test:1"}}
			if err := save(path, invitation); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			if !seeds.Any() || !slices.Equal(seeds.Known(), invitation.Hosts) {
				t.Errorf("it knows of %v", seeds.Known())
			}
		})
	}
}
