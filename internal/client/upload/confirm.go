package upload

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A keeper's word does not acknowledge a store. The client challenges the n hosts
// itself, against roots that it worked out from the file, so that a keeper with a
// bug or a stolen key cannot make it delete its only copy. For the same reason it checks
// the voucher of each host in an invited seat: a keeper's key can make hosts, but not invite them.
// journal/the-client-checks.md has the measurements.

// copiesAtOnce is how many groups' hosts one batch of duplicates challenges together.
const copiesAtOnce = 4

// maxConfirmRounds bounds how long hosts that answer slowly on purpose can hold up a challenge.
const maxConfirmRounds = 3

var (
	errWrongProof = errors.New("its proof was wrong")
	errGuest      = errors.New("it is a guest or of another side, and does not count in that seat")
)

// challengesOf returns a challenge for each of a copy's hosts, by index. The caller has checked that the places have its own files' entries.
func challengesOf(c api.Copy, sample bool) map[int]api.Confirmation {
	asked := map[int]api.Confirmation{}
	for i := range c.Hosts {
		q := api.Confirmation{Shelf: group.ShelfID{Group: c.Group, Index: i}, Places: c.Places, Sample: sample}
		rand.Read(q.Seed[:])
		asked[i] = q
	}
	return asked
}

// confirm challenges the hosts of a copy that the swarm had already, and returns the errors of those that failed, by index.
//
// The proofs of duplicates can fill our link. So if good ones came slowly, the hosts that ran out of
// time are asked again before they are blamed. Each keeps its seed, so silence gains no second draw.
func (s *store) confirm(ctx context.Context, c api.Copy) map[int]error {
	asked := challengesOf(c, false)
	failed := map[int]error{}
	for range maxConfirmRounds {
		if slow := s.confirmRound(ctx, c, false, s.patienceFor(c, len(c.Hosts)), asked, failed); !slow || ctx.Err() != nil {
			break
		}
		maps.DeleteFunc(asked, func(i int, _ api.Confirmation) bool { return !errors.Is(failed[i], context.DeadlineExceeded) })
	}
	return failed
}

// confirmRound asks some of a copy's hosts, and brings failed up to date. It reports whether a good proof came slowly.
func (s *store) confirmRound(ctx context.Context, c api.Copy, sample bool, patience time.Duration, asked map[int]api.Confirmation, failed map[int]error) (slow bool) {
	began, reading := time.Now(), time.Duration(0)
	if !sample {
		reading = core.CheckTime(c.Places.Span())
	}
	ctx, cancel := context.WithTimeout(ctx, max(s.timing.Limit, s.timing.SlowHost)+reading)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	round := s.core.Pinger.NewRound(c.Hosts)
	go func() {
		s.uploader.watchProofs(ctx, round, len(c.Places), patience)
		giveUp(errProofSilent)
	}()
	for i := range c.Hosts {
		q, ok := asked[i]
		if !ok {
			round.End(i)
			continue
		}
		calls.Go(func() {
			err := s.uploader.confirmHost(ctx, c.Hosts[i], q)
			if round.End(i); errors.Is(err, context.Canceled) {
				err = cmp.Or(context.Cause(ctx), err)
			}
			mu.Lock()
			defer mu.Unlock()
			if failed[i] = err; err == nil {
				delete(failed, i)
				slow = slow || time.Since(began) > s.timing.Brief+reading
			}
		})
	}
	calls.Wait()
	return slow
}

func (u *Uploader) confirmHost(ctx context.Context, host rpc.Peer, q api.Confirmation) error {
	answer, err := core.CallWhileBusy(ctx, u.core, api.Confirm, host, q)
	if err != nil {
		return err
	}
	for i, p := range q.Proved() {
		if i >= len(answer.Proofs) || slot.Check(p.Entry, q.Shelf.Index, q.Seed, p.Offset, answer.Proofs[i]) != nil {
			u.core.Complain(api.Complaint{Host: host.ID, Group: q.Shelf.Group, Offset: p.Offset, Finding: api.Wrong})
			return errWrongProof
		}
		if !u.core.Trust().MaySit(p.Entry.Code, q.Shelf.Index, host.ID, answer.Voucher) {
			return errGuest
		}
	}
	return nil
}

// checkHosts fails unless a keeper has named a different host for every slot.
func (s *store) checkHosts(keeper rpc.Peer, hosts []rpc.Peer) error {
	n, distinct := s.files[0].entry.Code.N, map[identity.ID]bool{}
	for _, host := range hosts {
		distinct[host.ID] = true
	}
	if len(hosts) != n || len(distinct) != n {
		return s.doubt(keeper, rpc.Errorf(rpc.Unavailable, "keeper %s named %d different hosts for %d slots", keeper.Addr, len(distinct), n))
	}
	return nil
}

// ticketedCopy returns where the ticket puts the files, if it is for exactly those
// that the store sends.
func (d *delivery) ticketedCopy() (api.Copy, error) {
	ticket, err := d.offer.Ticket.Peek()
	places := ticket.Places
	if err != nil || !slices.EqualFunc(places, d.files, func(p group.Place, c *encodedFile) bool { return p.Entry == c.entry }) {
		return api.Copy{}, d.doubt(d.keeper, rpc.Errorf(rpc.Unavailable, "keeper %s gave a ticket for other files", d.keeper.Addr))
	}
	return api.Copy{Group: ticket.Group, Hosts: slices.Clone(d.offer.Hosts), Places: places}, d.checkHosts(d.keeper, d.offer.Hosts)
}

// confirmDuplicates challenges the hosts of files that a keeper says the swarm has
// already. It returns an error unless every host has proved each of the files.
func (s *store) confirmDuplicates(ctx context.Context, keeper rpc.Peer, copies []api.Copy, files []*encodedFile) error {
	copies = copies[:min(len(copies), len(files))]
	for i, c := range copies {
		if err := s.checkHosts(keeper, c.Hosts); err != nil {
			return err
		}
		copies[i].Places = slices.DeleteFunc(c.Places[:min(len(c.Places), len(files))], func(p group.Place) bool {
			return !slices.ContainsFunc(files, func(f *encodedFile) bool { return f.entry == p.Entry })
		})
	}
	copies = slices.DeleteFunc(copies, func(c api.Copy) bool { return len(c.Places) == 0 })
	failed := s.confirmEach(ctx, copies)
	var err error
	for i, c := range copies {
		if len(failed[i]) == 0 {
			err = cmp.Or(err, s.accept(ctx, keeper, c, acceptance{}))
		} else if err == nil {
			err = s.unconfirmed(keeper, c.Hosts, failed[i])
		}
	}
	if err == nil && slices.ContainsFunc(files, func(f *encodedFile) bool { return s.confirmed[f.entry].hosts == nil }) {
		err = s.doubt(keeper, rpc.Errorf(rpc.Unavailable, "keeper %s says that the file is stored, but not where", keeper.Addr))
	}
	return err
}

// acceptance is what is known of a copy that is to be accepted.
type acceptance struct {
	sent     bool // by this store
	seconded bool // a second keeper has said that it has this very copy
}

// accept counts a copy whose hosts have passed the challenge, once a second keeper has it in its catalog.
// The hosts may all belong to whoever has the first keeper's key. Only then does a version get its commit note, which cannot be taken back.
func (s *store) accept(ctx context.Context, keeper rpc.Peer, c api.Copy, how acceptance) error {
	ctx, cancel := context.WithTimeout(ctx, s.timing.Call)
	defer cancel()
	if !how.seconded {
		if err := api.AskSecondKeeper(ctx, s.core.Keepers, keeper.ID, c); err != nil {
			return s.doubt(keeper, errs.Because(err, rpc.Unavailable, "keeper %s says that the file is stored, but no other keeper has confirmed that", keeper.Addr))
		}
	}
	if err := s.saveCommitNote(ctx, keeper, c); err != nil {
		return err
	}
	s.confirmed.add(c, how.sent)
	return nil
}

// confirmEach is [store.confirm] for several copies at once.
func (s *store) confirmEach(ctx context.Context, copies []api.Copy) (failed []map[int]error) {
	if len(copies) > 1 { // A file whose hosts are slow is offered again, rather than hold up the others.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, s.timing.SlowHost)
		defer cancel()
	}
	failed = make([]map[int]error, len(copies))
	var calls errgroup.Group
	calls.SetLimit(copiesAtOnce)
	for i, c := range copies {
		calls.Go(func() error { failed[i] = s.confirm(ctx, c); return nil })
	}
	calls.Wait()
	return failed
}

// unconfirmed is [store.unproved] for a copy that a keeper has called stored.
func (s *store) unconfirmed(keeper rpc.Peer, hosts []rpc.Peer, failed map[int]error) error {
	if err := s.unproved(keeper, hosts, failed); err != nil {
		return fmt.Errorf("keeper %s says that the file is stored, but %w", keeper.Addr, err)
	}
	return nil
}

// unproved returns nil if no host failed its challenge. Otherwise the store's
// next offer avoids those hosts. After a second failure, of hosts that the keeper has proved,
// the client cannot tell who is at fault, and avoids it too. That is the same for a sender and
// for those who find its copy, so they all go on to the same keeper.
func (s *store) unproved(keeper rpc.Peer, hosts []rpc.Peer, failed map[int]error) error {
	for _, i := range s.hostsAtFault(failed) {
		s.bad.avoid(hosts[i].ID)
	}
	for i, host := range hosts {
		if failed[i] == nil {
			continue
		}
		err := errs.Because(failed[i], rpc.Busy, "host %s did not prove its slot", host.Addr)
		if errors.Is(failed[i], errProofSilent) {
			s.quickGiveUps++
		}
		if s.challengeFailed {
			return s.doubt(keeper, err)
		}
		s.challengeFailed = true
		return err
	}
	return nil
}

// doubt puts a keeper last for this store, and returns the reason.
func (s *store) doubt(keeper rpc.Peer, reason error) error {
	s.doubted = append(slices.DeleteFunc(s.doubted, func(id identity.ID) bool { return id == keeper.ID }), keeper.ID)
	return reason
}

// keepersInOrder returns the keepers in the order that all clients agree on for
// this file, but with those in doubt last.
func (s *store) keepersInOrder() []rpc.Peer {
	routing := s.files[0].entry.RoutingID()
	keepers := s.core.Keepers.Ranked(routing[:])
	slices.SortStableFunc(keepers, func(a, b rpc.Peer) int { return slices.Index(s.doubted, a.ID) - slices.Index(s.doubted, b.ID) })
	return keepers
}
