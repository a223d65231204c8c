package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/app/admin"
	"github.com/ferrowood/holdfast/internal/config"
)

func TestCommandsThatChangeANetworksFolderLockIt(t *testing.T) {
	for _, line := range []string{"keeper add 127.0.0.1:9", "keeper remove --timeout 1ms keeper-2", "keeper announce --timeout 1ms", "keeper members 1", "operator add alice"} {
		t.Run(line, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			if _, err := admin.Init(dir, config.DefaultSettings, []string{"127.0.0.1:1", "127.0.0.1:4"}, 0); err != nil {
				t.Fatal(err)
			}
			unlock, err := config.Lock(dir)
			if err != nil {
				t.Fatal(err)
			}
			defer unlock()
			before, _ := os.ReadFile(filepath.Join(dir, "network.toml"))
			root := newRoot()
			root.SetOut(io.Discard)
			root.SetArgs(append(strings.Fields(line), "--dir", dir))
			err = root.ExecuteContext(t.Context())
			if after, _ := os.ReadFile(filepath.Join(dir, "network.toml")); err == nil || !strings.Contains(err.Error(), "another holdfast process") || string(after) != string(before) {
				t.Errorf("beside another command, it gave %v", err)
			}
		})
	}
}
