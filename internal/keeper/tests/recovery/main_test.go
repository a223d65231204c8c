// Package recovery_test is about how a lost or old catalog is made to agree with the shelves, and when a file may be
// denied.
package recovery_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
