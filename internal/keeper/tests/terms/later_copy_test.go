package terms_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5126. Each day's snapshot shares some files with the last.
func TestALaterStoreOfTheSameBytesKeepsNoEarlierRow(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"whole": 3000, "in parts": 2*rig.TestPart + 1} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, data := newSwarmForTwins(t), rig.Random(size)
			giveKeys(s, uploadTwin(s, data, twinTerm), "day1")
			time.Sleep(twinTerm.Duration() * 3 / 8)
			giveKeys(s, uploadTwin(s, data, twinTerm), "day2")
			first, second := contentAt(s, "n", "day1"), contentAt(s, "n", "day2")
			awaitPast(s, first)
			s.Must(s.Client.CheckRunning(s.Context(), second))
			time.Sleep(twinTerm.Duration() / 4)
			uploadTwin(s, data, twinTerm)
			if err := s.Client.CheckRunning(s.Context(), first); !errors.Is(err, client.ErrExpired) {
				t.Errorf("after another store it is %v", err)
			}
		})
	}
}

// A front whose clock is a day slow promises an end that has passed by the keeper's date, but not by its own.
func TestAFreshFileRunsThoughItsEndIsPastByTheKeepersDate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		stored := storeTwin(s, rig.LargeFile(3000), twinTerm)
		asked := api.TemporaryFile{CID: stored.CID, Root: stored.Root, Term: twinTerm, EndsS: time.Now().Add(twinTerm.Duration() - 24*time.Hour).Unix()}
		told, err := api.Terms.Do(s.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), []api.TemporaryFile{asked})
		if s.Must(err); !told[0].State.IsRunning() {
			t.Errorf("it is in the state %d", told[0].State)
		}
	})
}

// B5128. The catalog may have lost the record of a later copy.
func TestAfterALostCatalogAnEarlierCopyEndsNoLaterRow(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		f := s.keep(rig.Random(rig.OwnGroup))
		s.AwaitIndexed(f)
		s.LoseCatalog()
		later := api.TemporaryFile{CID: f.Cid, Term: s.term, EndsS: time.Now().Add(3 * s.term.Duration()).Unix()}
		s.pass(1.5)
		told, err := api.Terms.Do(s.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), []api.TemporaryFile{later})
		if s.Must(err); told[0].State != api.TermUnknown {
			t.Errorf("it is in the state %d", told[0].State)
		}
	})
}
