// Package trash_test is about shelves in the hosts' trash: when they are read, kept and given up.
package trash_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
