package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A keeper's word does not acknowledge a store. The client challenges the n hosts
// itself, against roots that it worked out from the file, so that a keeper with a
// bug or a stolen key cannot make it delete its only copy.
// journal/the-client-checks.md has the measurements.

// copiesAtOnce is how many groups' hosts one convoy of duplicates challenges together.
const copiesAtOnce = 4

var errWrongProof = errors.New("its proof was wrong")

// confirm challenges a copy's hosts, and returns the errors of those that failed,
// by index. The caller has checked that the places have its own files' entries.
func (s *store) confirm(ctx context.Context, c wire.Copy, sample bool) map[int]error {
	ctx, cancel := context.WithTimeout(ctx, max(s.timing.limit, s.timing.patience))
	defer cancel()
	failed := map[int]error{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for i, host := range c.Hosts {
		calls.Go(func() {
			q := wire.Confirmation{Shelf: group.ShelfID{Group: c.Group, Index: i}, Places: c.Places, Sample: sample}
			rand.Read(q.Seed[:])
			if err := s.client.confirmHost(ctx, host, q); err != nil {
				mu.Lock()
				defer mu.Unlock()
				failed[i] = err
			}
		})
	}
	calls.Wait()
	return failed
}

func (c *Client) confirmHost(ctx context.Context, host wire.Peer, q wire.Confirmation) error {
	answer, err := callWhileBusy(ctx, c, wire.Confirm, host, q)
	if err != nil {
		return err
	}
	for i, p := range q.Proved() {
		if i >= len(answer.Proofs) || slot.Check(p.Entry, q.Shelf.Index, q.Seed, p.Offset, answer.Proofs[i]) != nil {
			c.complain(wire.Complaint{Host: host.ID, Group: q.Shelf.Group, Offset: p.Offset, Finding: wire.Wrong})
			return errWrongProof
		}
	}
	return nil
}

// checkHosts fails unless a keeper has named a different host for every slot.
func (s *store) checkHosts(keeper wire.Peer, hosts []wire.Peer) error {
	n, distinct := s.cargo.entry.Code.N, map[identity.ID]bool{}
	for _, host := range hosts {
		distinct[host.ID] = true
	}
	if len(hosts) != n || len(distinct) != n {
		return s.doubt(keeper, wire.Errorf(Unavailable, "keeper %s named %d different hosts for %d slots", keeper.Addr, len(distinct), n))
	}
	return nil
}

// ticketedCopy returns where the ticket puts the files, if it is for exactly those
// that the store sends.
func (d *delivery) ticketedCopy() (wire.Copy, error) {
	ticket, err := d.offer.Ticket.Peek()
	places := ticket.Places()
	if err != nil || !slices.EqualFunc(places, append([]*cargo{d.cargo}, d.riders...), func(p group.Place, c *cargo) bool { return p.Entry == c.entry }) {
		return wire.Copy{}, d.doubt(d.keeper, wire.Errorf(Unavailable, "keeper %s gave a ticket for other files", d.keeper.Addr))
	}
	return wire.Copy{Group: ticket.Group, Hosts: slices.Clone(d.offer.Hosts), Places: places}, d.checkHosts(d.keeper, d.offer.Hosts)
}

// confirmDuplicates challenges the hosts of files that a keeper says the swarm has
// already. It returns the entries that every host proved, and an error unless the
// store's own is among them.
func (s *store) confirmDuplicates(ctx context.Context, keeper wire.Peer, copies []wire.Copy, riders []slot.Entry) (proved []slot.Entry, _ error) {
	copies = copies[:min(len(copies), 1+len(riders))]
	hasOwn := func(c wire.Copy) bool {
		return slices.ContainsFunc(c.Places, func(p group.Place) bool { return p.Entry == s.cargo.entry })
	}
	own := slices.IndexFunc(copies, hasOwn)
	if own < 0 {
		return nil, s.doubt(keeper, wire.Errorf(Unavailable, "keeper %s says that the file is stored, but not where", keeper.Addr))
	}
	for i, c := range copies {
		if err := s.checkHosts(keeper, c.Hosts); err != nil {
			return nil, err
		}
		copies[i].Places = slices.DeleteFunc(c.Places, func(p group.Place) bool {
			return p.Entry != s.cargo.entry && !slices.Contains(riders, p.Entry)
		})
	}

	// A rider whose hosts are slow goes on alone, rather than hold up the others.
	hurried, cancel := context.WithTimeout(ctx, s.timing.patience)
	defer cancel()
	failed := make([]map[int]error, len(copies))
	var groups errgroup.Group
	groups.SetLimit(copiesAtOnce)
	groups.Go(func() error { failed[own] = s.confirm(ctx, copies[own], false); return nil })
	for i, c := range copies {
		if i != own {
			groups.Go(func() error { failed[i] = s.confirm(hurried, c, false); return nil })
		}
	}
	groups.Wait()
	for i, c := range copies {
		for _, p := range c.Places {
			if len(failed[i]) == 0 {
				proved = append(proved, p.Entry)
			}
		}
	}
	return proved, s.unconfirmed(keeper, s.refuted, copies[own].Hosts, failed[own])
}

// unconfirmed returns nil if no host failed its challenge. Otherwise the store's
// next offer avoids those hosts. If the keeper claims to have proved them, the client
// cannot tell who is at fault, and avoids it too.
func (s *store) unconfirmed(keeper wire.Peer, claimsProof bool, hosts []wire.Peer, failed map[int]error) error {
	for _, i := range culprits(failed, len(hosts)) {
		s.avoid(hosts[i].ID)
	}
	for i, host := range hosts {
		if failed[i] == nil {
			continue
		}
		s.refuted = true
		err := because(failed[i], Busy, "keeper %s says that the file is stored, but host %s did not prove it", keeper.Addr, host.Addr)
		if claimsProof {
			return s.doubt(keeper, err)
		}
		return err
	}
	return nil
}

// doubt puts a keeper last for this store, and returns the reason.
func (s *store) doubt(keeper wire.Peer, reason error) error {
	s.doubted = append(slices.DeleteFunc(s.doubted, func(id identity.ID) bool { return id == keeper.ID }), keeper.ID)
	return reason
}

// keepersInOrder returns the keepers in the order that all clients agree on for
// this file, but with those in doubt last.
func (s *store) keepersInOrder() []wire.Peer {
	keepers := s.client.keepers.Ranked(s.cargo.entry.CID[:])
	slices.SortStableFunc(keepers, func(a, b wire.Peer) int { return slices.Index(s.doubted, a.ID) - slices.Index(s.doubted, b.ID) })
	return keepers
}
