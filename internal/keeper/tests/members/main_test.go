// Package members_test is about how hosts join, go silent and return, and their addresses, invitations and sides.
package members_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
