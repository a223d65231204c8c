package keeper_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAnUnknownIDIsNotFoundWheneverStatusIsSure(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.awaitNotFound()
		s.keeper.stop()
		s.start(s.keeper)
		isSure := func() bool {
			status, err := s.client.Status(s.Context())
			return err == nil && status.Complete
		}
		var broken error
		for end := time.Now().Add(time.Duration(s.deadline)); broken == nil && time.Now().Before(end); time.Sleep(s.deadline.Beat() / 4) {
			wasSure := isSure()
			if _, err := s.client.Stat(s.Context(), client.ContentID{1}); wasSure && isSure() && client.CodeOf(err) != client.NotFound {
				broken = fmt.Errorf("status is sure, but: %w", err)
			}
		}
		knownbug.Shows(t, "B2681", broken)
		s.awaitNotFound()
	})
}
