package terms_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5130. A restart loses the time that a keeper has watched pass and has not written.
func TestATermThatIsPastStaysSoAfterARestart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newExpiring(t)
		var files []api.TemporaryFile
		for range 3 { // Their ends fall at different times between two writes of the clock.
			files = append(files, api.TemporaryFile{CID: s.keep(rig.Random(rig.OwnGroup)).Cid, Term: s.term})
			time.Sleep(s.term.Duration()/6 + 400*time.Millisecond)
		}
		asker := rpctest.Client(t, s.Operator)
		stateOf := func(f api.TemporaryFile) api.TermState {
			told, err := api.Terms.Do(s.Context(), asker, s.Keeper.Peer(), []api.TemporaryFile{f})
			if err != nil {
				return api.TermUnknown
			}
			return told[0].State
		}
		for _, f := range files {
			s.Await("the term to be past", func() bool { return stateOf(f).IsPast() })
			s.Keeper.Stop()
			s.Start(s.Keeper)
			s.Await("the keeper to say so again", func() bool {
				state := stateOf(f)
				if state.IsRunning() {
					t.Error("the term runs again")
				}
				return state.IsPast()
			})
		}
	})
}
