// Package store_test is about how files are taken: tickets, the draw of hosts, first proofs, duplicates, parts and
// quotas.
package store_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
)

func TestMain(m *testing.M) { rig.RunOnFakeTime(m) }
