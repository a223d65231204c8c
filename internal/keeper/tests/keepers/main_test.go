// Package keepers_test is about keepers that restart, fail, are cut off or get bad input, and how the others take
// over.
package keepers_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
