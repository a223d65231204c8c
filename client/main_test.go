package client_test

import (
	"log"
	"os"
	"path/filepath"
	"testing"

	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/config"
)

// TestMain gives the examples a swarm.
func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "holdfast-examples-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	s, path := StartSwarm(process{}, 1, N), filepath.Join(dir, "operator.toml")
	cfg := config.Client{Self: s.Network.Operator(), Invitation: s.Invitation(Peers(s.Keepers)...)}
	if err := cfg.Save(path); err != nil {
		log.Fatal(err)
	}
	os.Setenv("HOLDFAST_CONFIG", path)
	m.Run()
}

// process is enough of a test to start servers that last as long as the process.
type process struct{ testing.TB }

func (process) Helper()           {}
func (process) Cleanup(func())    {}
func (process) Fatal(args ...any) { log.Fatal(args...) }
