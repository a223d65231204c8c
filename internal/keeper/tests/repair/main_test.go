// Package repair_test is about how lost shelves are rebuilt in time, and the room that is kept for that.
package repair_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
