package promises

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// withStolenKey has the admin add a keeper whose key falls into other hands, and
// remove it once use has returned.
func (s *strike) withStolenKey(use func(key *identity.Self) error) error {
	s.oneSet.Lock()
	defer s.oneSet.Unlock()
	trust := s.swarm.admin().Trust()
	if _, err := trust.Adopt(s.operator.Set); err != nil {
		return err
	}
	set := trust.Set()
	honest := set.Keepers
	key := s.swarm.admin().Issue(identity.Keeper, identity.Grant{FirstSet: set.Number + 1})
	set.Keepers = append(slices.Clip(honest), key.ID())
	if err := s.announce(set); err != nil {
		return err
	} else if _, err := key.Trust().Adopt(trust.SignedSet()); err != nil {
		return err
	}
	s.sleep(s.grace() / 5) // for hosts to hear of it
	if err := use(key); err != nil {
		return err
	}
	if set.Keepers = honest; set.UsesSums() {
		set.Epoch = sums.NewEpoch(s.swarm.admin())
	}
	return s.announce(set)
}

// announce signs the next set, and tells every keeper until one confirms it, as the admin's command does.
func (s *strike) announce(set identity.Set) error {
	admin := s.rogue(s.swarm.admin())
	defer admin.Close()
	set.Number = admin.Self().Trust().Set().Number + 1
	signed := identity.SignSet(admin.Self(), set)
	_, err := admin.Self().Trust().Adopt(signed)
	for confirmed := false; err == nil && !confirmed && s.ctx.Err() == nil; s.sleep(s.grace() / 20) {
		for _, keeper := range s.keepers {
			s.briefly(func(ctx context.Context) {
				_, refusal := api.AnnounceSet.Do(ctx, admin.Client, keeper.peer(), signed)
				if set.UsesSums() {
					_, err := api.GiveSecrets.Do(ctx, admin.Client, keeper.peer(), []sums.Secret{s.secret()})
					refusal = errors.Join(refusal, err)
				}
				confirmed = confirmed || refusal == nil
			})
		}
	}
	s.Log.Info("the admin has announced a set", "number", set.Number, "keepers", len(set.Keepers))
	return err
}

// plots is how many a thief tries before its key is removed, and again after.
const plots = 30

// stolenKeyOrders gives hosts orders of every kind, and goes on once the key is removed.
func stolenKeyOrders(s *strike) error {
	began := record.Now()
	var thief *rogue.Thief
	var hosts []rpc.Peer
	for _, host := range s.hosts() {
		hosts = append(hosts, host.peer())
	}
	return s.misdeed(func() error {
		err := s.withStolenKey(func(key *identity.Self) error {
			listener, err := s.swarm.listen()
			if err != nil {
				return err
			}
			thief = rogue.NewThief(s.rogue(key), listener.Addr().String(), s.rng, hosts)
			s.background.Go(func() error { return thief.Server().Serve(s.lasting, listener) })
			s.atEnd = append(s.atEnd, func(ctx context.Context) { s.noteJunk(ctx, began, thief.Junk()) })
			s.plot(thief)
			return nil
		})
		if err == nil {
			defer thief.Close()
			s.plot(thief)
		}
		return err
	})
}

// noteJunk records the junk that has got into lists, once the swarm has settled. It
// counts any that a keeper cannot rule out.
func (s *strike) noteJunk(ctx context.Context, since record.Time, junk []rogue.Junk) {
	c := s.rogue(s.operator.Self)
	defer c.Close()
	keepers := api.NewKeepers(c.Client, s.operator.Keepers)
	for _, j := range junk {
		found, err := api.Ask(ctx, keepers, api.Lookup, api.LookupRequest{CIDs: []slot.ContentID{j.Place.Entry.CID}, Fresh: true})
		isJunk := func(l api.Location) bool { return l.Group == j.Group && l.Place == j.Place }
		if err != nil || found[0].Next != nil || slices.ContainsFunc(found[0].Locations, isJunk) {
			s.Log.Info("junk is listed", "group", j.Group, "offset", j.Place.Offset, "error", err)
			s.noteOrder(record.Span{From: since, To: record.Forever}, record.Junk, j.Group)
		}
	}
}

// noteOrder records what a thief has done to a group.
func (s *strike) noteOrder(when record.Span, effect record.Effect, id group.ID, hosts ...string) {
	s.Record.Write(record.Record{Faults: []record.Fault{{Span: when, Kind: s.kind, Effects: []record.Effect{effect}, Nodes: hosts, Groups: []string{record.Name(id[:])}}}})
}

func (s *strike) plot(thief *rogue.Thief) {
	for range plots {
		s.briefly(thief.Scout)
		for _, deed := range thief.Plot() {
			host := s.hosts()[slices.IndexFunc(s.hosts(), func(n *node) bool { return n.peer() == deed.Host })]
			switch {
			case s.knowsRemoved(host, thief.Self()):
				s.probe("a removed keeper telling a host to "+deed.Name, deed.Give)
			case deed.Forbidden && slices.Contains(s.free.idle(), host):
				s.probe("a keeper telling a host to "+deed.Name, deed.Give)
			default:
				s.give(deed, host)
			}
		}
		s.sleep(s.grace() / plots)
	}
}

// give records an order that its host may have taken. One whose disk is failing may carry it out, and then answer with that disk's error.
func (s *strike) give(deed rogue.Deed, host *node) {
	s.briefly(func(ctx context.Context) {
		began, wasFailing := record.Now(), host.failing
		err := deed.Give(ctx)
		s.Log.Info("a thief's order", "to", host.label, "group", deed.Group, "order", deed.Name, "error", err)
		answer, answered := errors.AsType[*rpc.Error](err)
		if !answered || (wasFailing || host.failing) && (answer.Code == rpc.Failed || answer.Code == rpc.Unavailable) {
			s.noteOrder(record.Since(began), record.Misled, deed.Group, host.name)
		}
	})
}

// knowsRemoved reports whether an honest host has heard that a key was removed.
func (s *strike) knowsRemoved(host *node, key *identity.Self) (knows bool) {
	if !s.swarm.admin().Trust().Omits(key.ID()) {
		return false
	}
	keeper := s.rogue(s.keepers[0].self)
	defer keeper.Close()
	s.briefly(func(ctx context.Context) {
		reply, _ := api.PingForMark.Do(ctx, keeper.Client, host.peer(), api.PingRequest{AskMark: true}) // With no answer there is no set.
		set, err := reply.Set.Open(s.operator.Network)
		knows = err == nil && set.Number > key.Grant().FirstSet
	})
	return knows && slices.Contains(s.free.idle(), host)
}

// stolenKeyLies has some clients know of no keeper but one that lies to them.
func stolenKeyLies(s *strike) error {
	return s.misdeed(func() error {
		return s.withStolenKey(func(key *identity.Self) error {
			for range 4 {
				if err := s.mislead(key); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// mislead has a new client store and fetch through a keeper with new lies. Others
// read the file only at the end, since the true keepers may not know of it for a while.
func (s *strike) mislead(key *identity.Self) error {
	listener, err := s.swarm.listen()
	if err != nil {
		return err
	}
	ctx, stop := context.WithTimeout(s.ctx, s.grace()/2)
	defer stop()
	as, addr := s.rogue(s.operator.Self), listener.Addr().String()
	defer as.Close()
	server := liar.NewKeeper(key, addr, liar.NewLeague(s.rng.Uint64(), nil, liar.AsKeeper...), as.Client, pick(s.rng, s.keepers).peer())
	s.background.Go(func() error { return server.Serve(ctx, listener) })

	endpoint, err := s.open(config.Client{Self: s.operator.Self, Invitation: config.Invitation{
		Network: s.operator.Network, Set: key.Trust().SignedSet(), Keepers: []rpc.Peer{{ID: key.ID(), Addr: addr}},
	}})
	if err != nil {
		return err
	}
	defer endpoint.Close()
	var fetching sync.WaitGroup
	defer fetching.Wait()
	if files := s.clients.Acked(); len(files) > 0 {
		file := pick(s.rng, files)
		fetching.Go(func() { s.clients.Fetch(ctx, misled{endpoint}, file) })
	}
	s.clients.Store(ctx, endpoint, record.Deceived, s.newFile())
	return nil
}

type misled struct{ operator.Endpoint }

func (misled) String() string { return record.ViaLiar }
