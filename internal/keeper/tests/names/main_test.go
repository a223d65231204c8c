// Package names_test is about names: versions, writers, listings, and what becomes of them when a catalog is lost.
package names_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
