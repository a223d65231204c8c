package keeper_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// enrolFalseReaders enrols keys that hold nothing, and that report one finding of
// every host that they are asked to read from.
func (s *swarm) enrolFalseReaders(count int, finding wire.Finding) {
	for range count {
		stranger, _ := s.enrol(answerPing)
		wire.Try.Handle(stranger.Server, func(context.Context, wire.Caller, wire.Trial) (wire.Finding, error) { return finding, nil })
	}
}

func (s *swarm) join(c *wire.Client, req wire.JoinRequest) {
	s.Helper()
	s.await("a stranger to join", func() bool {
		_, err := wire.Join.Do(s.Context(), c, s.keeper.peer(), req)
		return err == nil
	})
}

// complainOf returns what sends one anonymous complaint of a file's slot.
func (s *swarm) complainOf(f file, index int, holder *node) func(stripe int64) {
	c, id := wiretest.Client(s.T, s.network.Anyone()), s.shelfOf(f, index).Group
	return func(stripe int64) {
		complaint := wire.Complaint{Host: holder.self.ID(), Group: id, Stripe: stripe, Finding: wire.Wrong}
		if _, err := wire.Complain.Do(s.Context(), c, s.keeper.peer(), complaint); wire.CodeOf(err) != wire.Unavailable {
			s.must(err)
		}
	}
}

// corrupt puts a liar at a host's address, with the real host behind it.
func (s *swarm) corrupt(h *node, conduct liar.Conduct) {
	h.stop()
	ip, _, _ := net.SplitHostPort(h.addr)
	real := s.start(&node{addr: net.JoinHostPort(ip, "0"), run: h.run})
	front := liar.New(liar.Config{Self: h.self, Real: real.addr, Dial: wiretest.Dial(s.T), Callers: []*identity.Self{s.keeper.self, s.operator}})
	front.Behave(conduct)
	s.start(&node{addr: h.addr, run: front.Serve})
}

func TestTheWordOfManyKeysCostsAnHonestHostNothing(t *testing.T) {
	for name, finding := range map[string]wire.Finding{"wrong": wire.Wrong, "withheld": wire.Withheld} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t)
			f := s.put(3 << 20)
			holders := s.awaitWhole(f)
			s.enrolFalseReaders(30, finding)
			complain := s.complainOf(f, 0, holders[0])
			for n, end := int64(0), time.Now().Add(quorumtest.Deadline.Grace()); time.Now().Before(end); n++ {
				complain(n % 12)
				time.Sleep(50 * time.Millisecond)
			}
			detail, err := wire.StatHost.Do(t.Context(), wiretest.Client(t, s.network.Anyone()), s.keeper.peer(), holders[0].self.ID())
			s.must(err)
			if now := s.awaitWhole(f); detail.Strikes+detail.Convictions > 0 || !slices.Equal(now, holders) {
				t.Fatalf("it has %d strikes and %d convictions, and its seat is with %v", detail.Strikes, detail.Convictions, now[0].peer())
			}
		})
	}
}

func TestTheWordOfManyKeysSavesNoHostThatFailsItsReaders(t *testing.T) {
	for name, vice := range map[string]liar.Vice{"garbles": liar.Garble, "trickles": liar.Trickle, "spoils shares": liar.Sabotage} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t)
			f := s.put(3 << 20)
			cheat := s.awaitWhole(f)[0]
			complain := s.complainOf(f, 0, cheat)
			s.enrolFalseReaders(30, wire.Served)
			s.corrupt(cheat, liar.Conduct{Vice: vice})
			s.await("its seat to move", func() bool {
				complain(0)
				holder := s.holders(f)[0]
				return holder != nil && holder != cheat
			})
		})
	}
}

// Its own complaints of a shelf that it serves well use up all that anonymous ones may start.
func TestALiarCannotHideBehindItsOwnComplaints(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t) // whose first visits are minutes apart, and whose rations do not come back
		sound, spoiled := s.put(3<<20), s.put(3<<20)
		holders, others := s.awaitWhole(sound), s.awaitWhole(spoiled)
		cheat := holders[slices.IndexFunc(holders, func(h *node) bool { return slices.Contains(others, h) })] // twice four of seven
		s.corrupt(cheat, liar.Conduct{Vice: liar.Garble, Groups: []group.ID{s.shelfOf(spoiled, 0).Group}})
		complain := s.complainOf(sound, 0, cheat)
		for stripe := range int64(12) {
			complain(stripe)
			time.Sleep(100 * time.Millisecond)
		}
		operator := wiretest.Client(t, s.operator)
		_, err := wire.Complain.Do(t.Context(), operator, s.keeper.peer(), wire.Complaint{Host: cheat.self.ID(), Group: s.shelfOf(spoiled, 0).Group})
		s.must(err)
		s.await("a strike", func() bool {
			detail, _ := wire.StatHost.Do(t.Context(), operator, s.keeper.peer(), cheat.self.ID())
			return detail.Strikes > 0
		})
	})
}
