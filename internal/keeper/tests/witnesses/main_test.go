// Package witnesses_test is about how hosts remember each write, so that an old or rival catalog is not believed.
package witnesses_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
