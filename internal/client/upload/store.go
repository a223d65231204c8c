package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var (
	errHostsBusy = errors.New("the hosts are busy")
	errQueued    = rpc.Errorf(rpc.Busy, "earlier stores were still under way")
)

// store is one call of Put, or one batch: it offers a file until a keeper says Stored and its
// hosts confirm that. Offering again is always safe, since keepers know a duplicate.
type store struct {
	uploader *Uploader
	core     *core.Core
	options  Options
	timing   core.Timing
	files    []*encodedFile // the one that Put was given, or those of a batch

	confirmed   confirmedCopies
	mayTakeTurn func() bool // a crowd has shared the uplink with it; nil once it has had its turn

	recodings        map[slot.Entry]erasure.Code // that the latest reply to an offer has asked for
	triedEarlierCode bool                        // see [api.OfferRequest]

	history
	bad            badHosts
	doubted        []identity.ID // keepers whose word did not hold, the latest last
	readBackFailed bool          // a copy that had passed its challenge could not be read
	quickGiveUps   int           // see [maxQuickGiveUps]
	unbudgeted     bool          // see [store.freeIfRelayed]
	admitted       bool          // by the limiter
	queued         bool          // it was still waiting for the limiter when its time ran out
	lastErr        error         // the latest reason why the file is not stored yet
}

// history is what has become of a store's tries. A file takes over that of its batch.
type history struct {
	heard           bool // a keeper has answered an offer
	challengeFailed bool // its own challenge has failed, so keepers are to prove a duplicate first
	batchFailed     bool // see [api.OfferRequest]
	stalls          int  // tickets that were given up for slow hosts
	copiesLeft      int  // tickets that failed after hosts had proved their slots
	guestFailures   int  // see [delivery.noteFailedGuests]
}

func (u *Uploader) newStore(o Options) *store {
	return &store{uploader: u, core: u.core, options: o, confirmed: confirmedCopies{}, bad: badHosts{shared: &u.bad}}
}

func (s *store) run(ctx context.Context, r io.ReaderAt, size int64) (slot.ContentID, error) {
	defer s.uploader.relays.Join(size)()
	network, err := s.network(ctx)
	if err != nil {
		return slot.ContentID{}, err
	}
	s.timing = s.core.Timing()
	if only := s.options.onlyAs; only != nil {
		network.Code = only[0].Code
	}
	return s.runUnderAnyCode(ctx, network.Code, r, size)
}

// runUnder is [store.run] under one code. It returns [errRecode] if a keeper asks for another.
func (s *store) runUnder(ctx context.Context, code erasure.Code, r io.ReaderAt, size int64) (slot.ContentID, error) {
	entry := s.options.as
	entry.Size, entry.Code, entry.Term = size, code, s.options.Term
	if hosts := int(entry.Code.N); !isSmall(entry) && s.core.MaxConns < hosts {
		return slot.ContentID{}, rpc.Errorf(rpc.Usage, "a file this large goes to %d hosts at once, and there are descriptors for only %d connections; raise `ulimit -n`", hosts, s.core.MaxConns)
	}
	freeMemory, err := s.uploader.takeMemory(ctx, entry)
	if err != nil {
		return slot.ContentID{}, errs.Interrupted(ctx, errQueued)
	}
	defer freeMemory()

	file, err := s.encode(ctx, entry, r)
	if err == nil {
		defer file.release()
		s.files = []*encodedFile{file}
		err = s.options.Unchanged()
		if only := s.options.onlyAs; err == nil && only != nil && !slices.Contains(only, file.entry) {
			return slot.ContentID{}, errNotStoredWhole
		}
	}
	dryRun, isDry := ctx.Value(rehearsalKey{}).(*rehearsal)
	if err == nil && isDry {
		err = s.rehearse(ctx, dryRun, file.entry)
	} else if err == nil {
		defer s.freeIfRelayed(freeMemory)()
		wasCrowded, leave := s.uploader.uplink.join()
		defer leave()
		s.mayTakeTurn = wasCrowded
		err = s.storeInBatch(ctx)
	}
	if err == nil {
		err = s.options.noteEnd()
	}
	switch {
	case err == nil:
		s.options.Progress(size, size)
		*s.options.Root = file.entry.Root
		if !isDry {
			s.uploader.roots.Add(file.entry.CID, file.entry.Root, size)
			*s.options.Acked = s.confirmed[file.entry].acked()
		}
		return file.entry.CID, nil
	case ctx.Err() != nil:
		return slot.ContentID{}, errs.Interrupted(ctx, s.lastError())
	}
	return slot.ContentID{}, err
}

// network returns the signed set, waiting for a keeper until the caller's
// deadline, or only briefly if there is none.
func (s *store) network(ctx context.Context) (identity.Set, error) {
	s.uploader.keeperWatch.meetAll()
	for retry := s.core.Timing().UntilDeadline(ctx); ; {
		set, err := s.core.Welcome(ctx)
		if err == nil {
			return set, nil
		} else if errs.CodeOf(err) != rpc.Unavailable || !retry(ctx) {
			return set, errs.Interrupted(ctx, err)
		}
	}
}

// offerUntilStored offers the file until it is acknowledged, or the retry policy gives up.
func (s *store) offerUntilStored(ctx context.Context) error {
	_, bounded := ctx.Deadline()
	return s.offerUnder(ctx, newRetryPolicy(s.timing, s.files[0].entry.Code, bounded))
}

// takeTurn offers the file anew, while the rest of its crowd waits. A turn ends as a store with no deadline does, so that the next comes.
func (s *store) takeTurn(ctx context.Context) error {
	s.mayTakeTurn = nil
	return s.uploader.uplink.inTurn(ctx, s.lastError(), func() error {
		s.bad.stopAvoiding() // Those hosts may not have been at fault.
		s.guestFailures = 0
		return s.offerUnder(ctx, newRetryPolicy(s.timing, s.files[0].entry.Code, false))
	})
}

func (s *store) offerUnder(ctx context.Context, policy retryPolicy) error {
	defer s.uploader.refused.leave(s)
	for {
		policy.refusedFor += s.awaitOlder(ctx, policy)
		tried, err := s.try(ctx)
		if err == nil {
			return nil
		}
		var next step
		policy, next = policy.after(tried, err)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.lastErr = err; next.spoiled {
			return fmt.Errorf("%w; %w", s.lastError(), ErrSpoiled)
		}
		if next.outOfReach && s.mayTakeTurn != nil && s.mayTakeTurn() {
			if err = s.takeTurn(ctx); !curable(err) || errors.Is(err, ErrSpoiled) {
				return err
			}
		}
		if next.stopAvoiding {
			s.bad.stopAvoiding()
		}
		if !pause.For(ctx, next.pause) {
			return ctx.Err()
		}
		if next.giveUp {
			return s.lastError()
		}
	}
}

// try offers the file once, and delivers it if it gets a ticket. Nil is the acknowledgement.
func (s *store) try(ctx context.Context) (tryResult, error) {
	if err := s.acquire(ctx); err != nil {
		return tryResult{}, err
	}
	defer s.release()
	asked, ended := time.Now(), ticketFailed
	keeper, reply, err := s.offerToAny(ctx)
	s.noteOverload(err)
	switch {
	case err != nil:
		ended = offerRefused
	case len(s.recodings) > 0:
		ended, err = offerRefused, errRecode
	case reply.MustWait():
		ended, err = otherWasSending, rpc.Errorf(rpc.Busy, "another operator was still sending the same file")
	default:
		if err = s.acknowledge(ctx, keeper, reply); err == nil {
			err = s.readBack(ctx)
		}
	}
	return tryResult{ended: ended, took: time.Since(asked), avoiding: s.bad.list(hostFailed) != nil, copiesLeft: s.copiesLeft}, err
}

// acknowledge sends the files that are on a reply's ticket, and challenges the hosts of those that
// it says are stored. Each file that passes goes into s.confirmed, and nil means that all have.
func (s *store) acknowledge(ctx context.Context, keeper rpc.Peer, reply api.OfferReply) (err error) {
	if len(reply.Outcomes) != len(s.files) {
		return s.doubt(keeper, rpc.Errorf(rpc.Unavailable, "keeper %s answered for %d files of %d", keeper.Addr, len(reply.Outcomes), len(s.files)))
	}
	byOutcome := map[api.Outcome][]*encodedFile{}
	for i, outcome := range reply.Outcomes {
		byOutcome[outcome] = append(byOutcome[outcome], s.files[i])
	}
	if files := byOutcome[api.Ticketed]; files != nil { // first, as the ticket may lapse
		err = s.deliver(ctx, keeper, reply, files)
	}
	if files := byOutcome[api.Stored]; files != nil {
		err = cmp.Or(err, s.confirmDuplicates(ctx, keeper, reply.Copies, files))
	}
	return err
}

// lastError returns why the file is not stored, in the caller's terms.
func (s *store) lastError() error {
	switch {
	case rpc.CodeOf(s.lastErr) == rpc.Conflict:
		return errs.Because(s.lastErr, rpc.Busy, "the swarm kept changing under the store; try again later")
	case s.lastErr != nil:
		return s.lastErr
	case s.heard || s.files == nil:
		return rpc.Errorf(rpc.Busy, "the file was still on its way")
	case s.queued || since(&s.uploader.offered) < s.core.Timing().Brief:
		return errQueued
	}
	return errs.ErrNoAnswer
}
