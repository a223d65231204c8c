// Package reads_test is about what get, stat and verify answer, also about false copies and with no keeper.
package reads_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
