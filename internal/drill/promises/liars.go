package promises

import (
	"net"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
)

// possess moves a host to another port, and puts a liar at its address.
func (s *strike) possess() ([]*node, *liar.Host, error) {
	hosts, err := s.keepHost()
	if err != nil {
		return nil, nil, err
	}
	host := hosts[0]
	port, err := swarm.FreePort(host.IP())
	if err != nil {
		return nil, nil, err
	}
	hidden := port.String()
	mask := liar.New(liar.Config{Self: host.self, Real: hidden, Callers: s.callers(), Told: func(vice liar.Vice, id group.ID) {
		if vice != liar.Stall && vice != liar.Swallow {
			s.Record.Write(record.Record{Lies: []record.Lie{{At: record.Now(), Host: host.name, Group: record.Name(id[:]), Proof: vice == liar.Forge}}})
		}
	}})
	argv := swarm.WithFlag(swarm.WithFlag(host.Argv, "--listen", hidden), "--advertise", host.Addr.String())
	return hosts, mask, s.during(s.fault(hosts, record.Down), func() error {
		s.noteStart(host)
		if err := host.RestartAs(argv); err != nil {
			return err
		}
		s.await(func() bool { return answers(hidden) })
		listener, err := net.Listen("tcp", host.Addr.String())
		if err == nil {
			s.background.Go(func() error { return mask.Serve(s.lasting, listener) })
		}
		return err
	})
}

func answers(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (r *run) callers() []*identity.Self {
	callers := []*identity.Self{r.operator.Self}
	for _, keeper := range r.keepers {
		callers = append(callers, keeper.self)
	}
	return slices.Concat(callers, r.guests.all())
}

// lie has a host take up a vice for good.
func (s *strike) lie(vice liar.Vice, effect record.Effect) error {
	hosts, mask, err := s.possess()
	if err != nil {
		return err
	}
	s.forGood(s.fault(hosts, effect, record.Dishonest))
	mask.Behave(liar.Conduct{Vice: vice})
	return nil
}

func forge(s *strike) error   { return s.lie(liar.Forge, record.NoProofs) }
func garble(s *strike) error  { return s.lie(liar.Garble, record.NoReads) }
func trickle(s *strike) error { return s.lie(liar.Trickle, record.NoReads) }

func stall(s *strike) error {
	hosts, mask, err := s.possess()
	if err != nil {
		return err
	}
	f, conduct := s.fault(hosts, record.NoProofs, record.Dishonest), liar.Conduct{Vice: liar.Stall}
	for some := range slices.Chunk(s.shelves(hosts[0]), 2) {
		f.Groups, conduct.Groups = append(f.Groups, some[0][0].Group), append(conduct.Groups, some[0][0].GroupID)
	}
	s.forGood(f)
	mask.Behave(conduct)
	return nil
}

// spell has a host behave in some way for a time.
func (s *strike) spell(conduct liar.Conduct, l length, effects ...record.Effect) error {
	hosts, mask, err := s.possess()
	if err != nil {
		return err
	}
	s.sleep(s.grace() / 2) // The restart must not add to a slow host's first silence.
	return s.during(s.fault(hosts, effects...), func() error {
		mask.Behave(conduct)
		defer mask.Behave(liar.Conduct{})
		return s.wait(l)()
	})
}

func swallow(s *strike) error {
	return s.spell(liar.Conduct{Vice: liar.Swallow}, long, record.Dishonest)
}

// hostSlow lasts over a period, so that every shelf is challenged.
func hostSlow(s *strike) error { return s.spell(liar.Conduct{Delay: s.draw(short)}, length{5, 6.5}) }
