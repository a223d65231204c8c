package keeper_test

import (
	"bytes"
	"errors"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B948. A program that has a file mapped into memory can change it like this, and leave its time as it was.
func TestAFileThatChangesBetweenItsPartsIsNotAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSwarmWithSmallParts(t), random(3*testPart)
		changeBothEnds := sync.OnceFunc(func() { data[0]++; data[len(data)-1]++ })
		inSecondPart := client.WithProgress(func(done, _ int64) {
			if done > testPart {
				changeBothEnds()
			}
		})
		if _, err := s.client.Put(t.Context(), bytes.NewReader(data), int64(len(data)), inSecondPart); !errors.Is(err, client.ErrChanged) {
			t.Errorf("the old start with the new end: %v", err)
		}
	})
}
