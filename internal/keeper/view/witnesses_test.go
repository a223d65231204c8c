package view

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Its session begins a moment before it can write that it is a backup.
func TestABackupHasARivalBeforeItsCatalogSaysSo(t *testing.T) {
	for _, restoring := range []bool{false, true} {
		var v View
		if v.TimeRival(settings.DefaultDeadline, restoring); v.RivalMayDeny() != restoring {
			t.Errorf("restoring is %v, and a rival may deny: %v", restoring, !restoring)
		}
	}
}
