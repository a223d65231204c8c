// Package terms_test is about temporary files: their ends, and what sets them apart from permanent ones.
package terms_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
