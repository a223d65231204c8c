package witnesses_test

import (
	"io"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAClientThatHasOnlyReadAFileIsNotToldNeverAfterEveryMachineHasGoneBack(t *testing.T) {
	t.Parallel()
	reads := map[string]func(*rig.Swarm, rig.File) error{
		"get": func(s *rig.Swarm, f rig.File) error { return s.Client.Get(s.Context(), f.Cid, io.Discard) },
		"stat": func(s *rig.Swarm, f rig.File) error {
			_, err := s.Client.Stat(s.Context(), f.Cid)
			return err
		},
	}
	befores := map[string]func(*rig.Swarm){
		"at once":         func(*rig.Swarm) {},
		"once sealed":     func(s *rig.Swarm) { time.Sleep(time.Duration(s.Deadline)) },
		"after a restart": func(s *rig.Swarm) { s.RestartAndSettle() },
	}
	for command, read := range reads {
		for when, before := range befores {
			simtest.RunNamed(t, command+" "+when, func(t *testing.T) {
				s := rig.NewSwarm(t)
				older := s.Put(1000)
				rollBack := backUpAll(s)
				f := s.Put(2000)
				before(s)
				path := saveConfig(s, s.Keeper.Peer())
				reopen(s, path)
				s.Must(read(s, f))
				s.Must(read(s, older)) // Its earlier mark must not take the place of the later.
				rollBack()
				reopen(s, path)
				s.Must(s.Denial(f))
			})
		}
	}
}

// A mark of the keeper's latest write would stop this reader's names, though nothing that it was told has been lost.
func TestAReadersMarkLeavesOutWritesThatAddNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holder := s.AwaitWhole(f)[0]
		time.Sleep(time.Duration(s.Deadline))
		rollBack := backUpAll(s)
		s.DeleteShelves(holder)
		time.Sleep(time.Duration(s.Deadline))
		s.AwaitWhole(f)
		s.Client = s.ClientOf(s.Operator)
		s.WantReadNow(f)
		rollBack()
		s.AwaitNotFound()
	})
}
