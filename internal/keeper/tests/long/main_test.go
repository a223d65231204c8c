// Package long_test is about swarms that last a day of fake time, or cost as much. The race detector takes minutes
// over each, so make race starts them first.
package long_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
