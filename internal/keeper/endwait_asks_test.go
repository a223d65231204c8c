package keeper_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestEndingTheWaitAsksFirstWhileOtherKeepersMayHaveTheHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.awaitSure()
		stop(s.hostsBut(s.holders[:2]...)...)
		s.loseCatalog()
		s.await("a question", func() bool {
			ended, err := s.tryEndWait(api.EndWaitRequest{})
			if err == nil {
				t.Fatalf("the wait has ended: %+v", ended)
			}
			return errors.Is(err, api.ErrWouldLoseCatalog) && strings.Contains(err.Error(), "still run")
		})
		if ended := s.endWait(); !ended.Waiting {
			t.Errorf("with the admin's word: %+v", ended)
		}
	})
}
