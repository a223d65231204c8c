package promises

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// possess takes a host out of the pool for good, and puts a liar in front of it.
func (s *strike) possess() ([]*node, *liar.Host, error) {
	hosts, err := s.keepHost()
	if err != nil {
		return nil, nil, err
	}
	mask, err := s.front(hosts[0], s.deadline())
	return hosts, mask, err
}

// front moves a host to another port, and puts at its address a liar that is honest so far.
// The host is surely down only from its kill until the liar begins to serve.
func (s *strike) front(host *node, within time.Duration) (mask *liar.Host, _ error) {
	config := liar.Config{Self: host.self, Callers: s.callers()}
	var listener net.Listener
	move := func() (err error) {
		ctx, cancel := context.WithTimeout(s.ctx, within)
		defer cancel()
		s.noteStart(host)
		listener, config.Real, config.Dial, err = host.hide(ctx)
		return err
	}
	serve := func() error {
		mask = newLiar(config, s.Record)
		s.background.Go(func() error { return mask.Serve(s.lasting, listener) })
		return nil
	}
	err := s.during(s.fault([]*node{host}, record.Down), host.Kill, move, serve)
	return mask, err
}

// newLiar returns a liar whose wrong answers and orders to rebuild are recorded, unless out is nil.
func newLiar(c liar.Config, out *record.Writer) *liar.Host {
	c.Told = func(vice liar.Vice, id group.ID) {
		if out != nil && vice != liar.Stall && vice != liar.Swallow {
			out.Write(record.Record{Lies: []record.Lie{{At: record.Now(), Host: NameOf(c.Self), Group: record.Name(id[:]), Proof: vice == liar.Forge}}})
		}
	}
	c.Ordered = func(id group.ShelfID) {
		if out != nil {
			out.Write(record.Record{Orders: []record.Order{{At: record.Now(), Shelf: recordedShelf(id), Host: NameOf(c.Self)}}})
		}
	}
	return liar.New(c)
}

func recordedShelf(id group.ShelfID) record.Shelf {
	return record.Shelf{Group: record.Name(id.Group[:]), Index: id.Index}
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
	return s.forGood(s.fault(hosts, effect, record.Dishonest), behave(liar.Conduct{Vice: vice}, mask))
}

// behave returns a step that changes the conduct of some liars.
func behave(conduct liar.Conduct, masks ...*liar.Host) func() error {
	return func() error {
		for _, mask := range masks {
			mask.Behave(conduct)
		}
		return nil
	}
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
	return s.forGood(f, behave(conduct, mask))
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
func hostSlow(s *strike) error {
	return s.spell(liar.Conduct{Delay: s.draw(short)}, length{5, 6.5}, record.Slow)
}
