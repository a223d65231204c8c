package admin

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
)

// Under another code every file would be stored a second time, and keepers that
// are upgraded in turn would refuse each other's clients.
func TestAnUpgradeKeepsANetworksCode(t *testing.T) {
	dir := t.TempDir()
	n := must(Init(dir, config.DefaultSettings, []string{"a"}, 0))
	wantHelpers := func(when string, keeper, want int) {
		t.Helper()
		if got := must(must(config.LoadKeeper(n.KeeperDir(keeper))).Settings.Network()).Code.D; got != want {
			t.Errorf("%s: %d helpers, want %d", when, got, want)
		}
	}
	wantHelpers("a new network", 0, 16)

	for _, path := range []string{recordFile(dir), filepath.Join(n.KeeperDir(0), "keeper.toml")} {
		older := regexp.MustCompile(`helpers = \d+`).ReplaceAll(must(os.ReadFile(path)), nil)
		if err := config.WriteFile(path, older); err != nil {
			t.Fatal(err)
		}
	}
	n = must(Open(dir))
	wantHelpers("an older network", 0, 15)
	wantHelpers("a keeper added to it", must(n.AddKeeper("b")), 15)

	settings := config.DefaultSettings
	settings.Deadline /= 2
	if err := n.Change(settings); err != nil {
		t.Fatal(err)
	}
	wantHelpers("with another deadline", 0, 15)
}
