// Package keys_test is about signed sets and revocations, and what a stolen or removed key can do.
package keys_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
