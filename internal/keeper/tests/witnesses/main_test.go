// Package witnesses_test is about how hosts remember each write, so that an old or rival catalog is not believed.
package witnesses_test

import (
	"os"
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) {
	os.Setenv("XDG_STATE_HOME", os.DevNull) // A client that cannot write beside its config must not write in the user's folder.
	rig.RunOnFakeTime(m)
}
