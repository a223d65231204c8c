package admin

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
)

// A later program may have another default, and under another code every file would be stored a second time.
func TestANetworksFilesNameItsHelpers(t *testing.T) {
	dir := t.TempDir()
	n := must(Init(dir, config.DefaultSettings, []string{"a"}, 0))
	ofKeeper, ofAdmin := must(config.LoadKeeper(n.KeeperDir(0))).Settings, must(Open(dir)).record.Settings
	if ofKeeper.Helpers != 16 || ofAdmin.Helpers != 16 {
		t.Errorf("the keeper has %d helpers and the admin %d, want 16", ofKeeper.Helpers, ofAdmin.Helpers)
	}
}

func TestANetworkKeepsHelpersThatAreNotTheDefault(t *testing.T) {
	dir, settings := t.TempDir(), config.DefaultSettings
	settings.Helpers = 18
	must(Init(dir, settings, []string{"a"}, 0))
	n := must(Open(dir))
	wantHelpers := func(when string, keeper int) {
		t.Helper()
		if got := must(must(config.LoadKeeper(n.KeeperDir(keeper))).Settings.Network()).Code.D; got != 18 {
			t.Errorf("%s: %d helpers, want 18", when, got)
		}
	}
	wantHelpers("a keeper added to it", must(n.AddKeeper("b")))

	settings = config.DefaultSettings
	settings.Deadline /= 2
	if err := n.Change(settings); err != nil {
		t.Fatal(err)
	}
	wantHelpers("with another deadline", 0)
}
