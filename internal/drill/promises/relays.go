package promises

import (
	"context"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// These faults have no effects in the record, so they excuse nothing: no failed store, no lost seat and no ban.

// relayedRate is a client's limit, in bytes a second, under which even one stripe is worth relaying.
const relayedRate = 256 << 10

// storeRelayed stores some files side by side from a slow link, and fetches them.
func (s *strike) storeRelayed(files int) error {
	endpoint, err := s.clients.NewClient(client.WithRate(relayedRate))
	if err != nil {
		return err
	}
	defer endpoint.Close()
	var stores sync.WaitGroup
	for range files {
		file := load.Mix{Min: 200 << 10, Max: s.largestWhole()}.File(s.rng)
		stores.Go(func() {
			if s.clients.Store(s.ctx, endpoint, "", file) {
				s.clients.Fetch(s.ctx, s.clients.Endpoint(), file)
			}
		})
	}
	stores.Wait()
	return nil
}

// largestWhole returns the size of a file with as many stripes as a run can afford, and only one part.
func (s *strike) largestWhole() int64 {
	return min(bulky, slot.PartSizeOf(s.operator.Self.Trust().Set()))
}

// badRelays has up to n−k hosts mishandle the stripes that they are to relay, each in its own way.
func badRelays(s *strike) error {
	hosts, masks, err := s.recruit(1 + s.rng.IntN(s.mostLiars()))
	if err != nil {
		return err
	}
	s.sleep(s.grace() / 2) // for the keepers to hear from them again
	return s.during(s.fault(hosts), func() error {
		for _, mask := range masks {
			mask.Behave(liar.Conduct{Vice: pick(s.rng, liar.RelayVices)})
			defer mask.Behave(liar.Conduct{})
		}
		for range 3 {
			if err := s.storeRelayed(2); err != nil || slices.ContainsFunc(masks, func(m *liar.Host) bool { return m.RelayLies() > 0 }) {
				return err
			}
		}
		return errNoTarget
	})
}

// relaysCutOff has some hosts unable to reach the others for a moment, while keepers and clients reach them all.
func relaysCutOff(s *strike) error {
	hosts := addrs(shuffled(s.rng, s.free.idle()))
	if len(hosts) < 2 {
		return errNoTarget
	}
	some := 1 + s.rng.IntN(len(hosts)/2)
	return s.misdeed(func() error {
		heal, err := s.swarm.cut(hosts[:some], hosts[some:], true)
		if err != nil {
			return err
		}
		stored := make(chan error, 1)
		go func(s *strike) { stored <- s.storeRelayed(2) }(s.fork())
		s.sleep(s.draw(moment))
		if err := heal(); err != nil {
			return err
		}
		return <-stored
	})
}

// relayDies kills a host as the first stripes of some stores are spreading, and starts it again.
func relayDies(s *strike) error {
	stored := make(chan error, 1)
	go func(s *strike) {
		s.sleep(s.grace() / 100) // The ambush must first see which shelves are old.
		stored <- s.storeRelayed(2)
	}(s.fork())
	err := s.ambush(s.grace(), func(n *node, name string) bool {
		return allocated(n.folder.FS(), name) > 16<<10 && !s.holds(groupOf(name))
	})
	if failure := <-stored; failure != nil {
		return failure
	}
	return err
}

// clientLiesToRelays has hosts pass noise on to each other in place of a file, and asks for the commit.
func clientLiesToRelays(s *strike) error {
	thief := s.rogue(s.guests.thief)
	defer thief.Close()
	file, relayed := load.NewFile(s.rng.Uint64(), s.largestWhole()), 0
	err := s.goRogue(record.Hollow, s.pack(file), func(a attempt) error {
		s.probe("having a slot assembled under another operator's ticket", func(ctx context.Context) error {
			reports, err := thief.Assemble(ctx, a.ticket, a.encoded, 0)
			if err == nil {
				reports.Close()
			}
			return err
		})
		relayed = a.RelayNoise(a.ctx, a.ticket, a.encoded, s.rng)
		return a.Commit(a.ctx, a.ticket)
	}, always)
	if err == nil && relayed == 0 {
		return errNoTarget
	}
	return err
}
