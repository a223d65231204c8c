package store_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5621
func TestAStoreThatBeginsAfterItsDeadlineIsBusy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := rig.NewSwarm(t), rig.Random(4<<20)
		ctx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		_, fromFile := s.Client.Put(ctx, bytes.NewReader(data), int64(len(data)))
		_, fromStream := s.Client.Upload(ctx, bytes.NewReader(data))
		if client.CodeOf(fromFile) != client.Busy || client.CodeOf(fromStream) != client.Busy {
			t.Errorf("a file gave %v, and a stream %v", fromFile, fromStream)
		}
	})
}
