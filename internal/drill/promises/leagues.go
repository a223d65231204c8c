package promises

import (
	"context"
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/mutate"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// inLeague has some hosts lie for good in some calls: half of the time one alone. The
// fault then, if not nil, gives them the occasion.
func inLeague(calls []string, then func(*strike) error) func(*strike) error {
	return func(s *strike) error {
		hosts, masks, err := s.recruit(pick(s.rng, []int{1, 1 + s.rng.IntN(s.mostLiars())}))
		if err != nil {
			return err
		}
		var members []identity.ID
		for _, host := range hosts {
			members = append(members, host.self.ID())
		}
		league := liar.NewLeague(s.rng.Uint64(), members, calls...)
		if err := s.forGood(s.fault(hosts, record.NoReads, record.Dishonest), behave(liar.Conduct{League: league}, masks...)); err != nil {
			return err
		}
		context.AfterFunc(s.ctx, func() { s.Log.Info("a league's lies", "kind", s.kind, "told", league.Lies()) })
		if s.sleep(s.draw(short)); then == nil || !s.hasSpareHost() {
			return nil
		}
		return then(s)
	}
}

// dawdle has several hosts sit on every rebuild that they are given, and then an honest one dies.
func dawdle(s *strike) error {
	hosts, masks, err := s.recruit(min(s.mostLiars(), 4))
	if err != nil {
		return err
	}
	if err := s.forGood(s.fault(hosts, record.Dishonest), behave(liar.Conduct{Vice: liar.Dawdle}, masks...)); err != nil {
		return err
	}
	return hostKill(s)
}

// leagueOfMost has n-k hosts fail the rebuilds that they are given, however few honest
// ones that leaves, and then an honest one loses its shelves.
func leagueOfMost(s *strike) error {
	var hosts []*node
	var masks []*liar.Host
	var members []identity.ID
	for range s.mostLiars() {
		host, mask, err := s.possess()
		if errors.Is(err, errNoTarget) && len(hosts) > 0 {
			break
		} else if err != nil {
			return err
		}
		hosts, masks, members = append(hosts, host...), append(masks, mask), append(members, host[0].self.ID())
	}
	f, conduct := s.fault(hosts, record.Dishonest), liar.Conduct{Vice: liar.Dawdle}
	if s.rng.IntN(2) == 0 {
		f.Effects, conduct = append(f.Effects, record.NoReads), liar.Conduct{League: liar.NewLeague(s.rng.Uint64(), members, liar.AsRebuilder...)}
	}
	if err := s.forGood(f, behave(conduct, masks...)); err != nil {
		return err
	}
	return pick(s.rng, []func(*strike) error{hostKill, hostEmptyDisk})(s)
}

// forgeTogether has more hosts give wrong proofs than may be banned without the admin.
func forgeTogether(s *strike) error {
	hosts, masks, err := s.recruit(min(s.mostLiars(), 4))
	if err != nil {
		return err
	}
	for i, mask := range masks {
		if err := s.forGood(s.fault(hosts[i:i+1], record.NoProofs, record.Dishonest), behave(liar.Conduct{Vice: liar.Forge}, mask)); err != nil {
			return err
		}
		s.sleep(s.draw(short))
	}
	return nil
}

func (s *strike) mostLiars() int { return s.clients.Settings().Code.N - s.clients.Settings().Code.K }

// recruit possesses at least one host, and as many as it is asked for while there are hosts to spare.
func (s *strike) recruit(want int) (hosts []*node, masks []*liar.Host, _ error) {
	for len(hosts) < want {
		if len(hosts) > 0 && !s.hasSpareHost() {
			break
		}
		host, mask, err := s.possess()
		if errors.Is(err, errNoTarget) && len(hosts) > 0 {
			break
		} else if err != nil {
			return nil, nil, err
		}
		hosts, masks = append(hosts, host...), append(masks, mask)
	}
	return hosts, masks, nil
}

// hasSpareHost reports whether one more host can be struck, and leave a whole group's
// worth and a spare. With fewer the repair clock stands still, and little is judged.
func (s *strike) hasSpareHost() bool { return len(s.free.idle()) > s.clients.Settings().Code.N+1 }

// complain has some hosts accuse the others for a while, of slots that those do hold.
func complain(s *strike) error {
	hosts := s.free.take(1+s.rng.IntN(s.mostLiars()), nil)
	defer s.free.giveBack(0, hosts...)
	if len(hosts) == 0 {
		return errNoTarget
	}
	var accusers []*rogue.Client
	for _, self := range append(selves(hosts), s.guests.thief) {
		accusers = append(accusers, s.rogue(self))
		defer accusers[len(accusers)-1].Close()
	}
	return s.misdeed(func() error {
		const complaints = 100
		for range complaints {
			accused := pick(s.rng, s.hosts())
			if spots := accused.disk.Spots(); len(spots) > 0 && !slices.Contains(hosts, accused) {
				spot := pick(s.rng, spots)
				c := api.Complaint{Host: accused.self.ID(), Group: spot.GroupID, Offset: spot.Place().Offset, Finding: pick(s.rng, []api.Finding{api.Wrong, api.Withheld})}
				if s.rng.IntN(3) == 0 {
					c = mutate.Message(s.rng, c)
				}
				s.briefly(func(ctx context.Context) {
					api.Complain.Do(ctx, pick(s.rng, accusers).Client, pick(s.rng, s.keepers).peer(), c)
				})
			}
			load.Sleep(s.ctx, s.deadline()/complaints)
		}
		return nil
	})
}

// briefly gives a hostile call a little time. Its caller does not care how it ends.
func (s *strike) briefly(call func(context.Context)) {
	ctx, cancel := context.WithTimeout(s.ctx, s.grace()/10)
	defer cancel()
	call(ctx)
}

func selves(nodes []*node) (keys []*identity.Self) {
	for _, n := range nodes {
		keys = append(keys, n.self)
	}
	return keys
}
