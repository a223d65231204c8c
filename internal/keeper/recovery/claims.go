package recovery

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A lost catalog has 28 million seats to get back. Etcd takes about 10,000 writes a second, and to describe and sample a shelf
// takes two calls and 11 KB. So a host's first inventory brings its labels, and the plain cases go by those: a shelf that has its
// group's list, and either a vacant seat or a place in the trash. They are sent as claims to each group's keeper, which writes
// a group's claims together (claimqueue.go). A seat that is given so is unproved until its first challenge.
//
// A second inventory then does whatever is left, and only that one counts the host as heard. So a claim that is lost costs only time.

const (
	// minClaims is the fewest shelves that are worth a second inventory.
	minClaims = ShelvesAtOnce
	// claimsAtOnce is how many shelves are checked before their claims are sent.
	claimsAtOnce = 1024
	// spotChecks is how many of those, drawn at random, are described and sampled. If any fails, so are all the others.
	// A host that has lost half of its shelves passes once in 256 times.
	spotChecks = 8
)

var claimCall = rpc.Call[hostClaims, rpc.None]{Path: "/v1/keepers/claims", From: identity.Keeper, Limit: claimsAtOnce * 128}

// hostClaims is the claims of one host to the groups of one keeper.
type hostClaims struct {
	Generation uint64      `cbor:"1,keyasint"`
	Host       identity.ID `cbor:"2,keyasint"`
	Seats      []seatClaim `cbor:"3,keyasint"`
}

// seatClaim says that a shelf has a current keeper's label, and names every file of a packing list.
type seatClaim struct {
	Shelf      group.ShelfID `cbor:"1,keyasint"`
	Order      uint32        `cbor:"2,keyasint"` // of its label
	List       slot.Hash     `cbor:"3,keyasint"`
	Generation uint64        `cbor:"4,keyasint"` // of its label
	Kind       claimKind     `cbor:"5,keyasint"`
}

type claimKind uint8

const (
	sampled  claimKind = iota // it has an assignment, and has proved a sample
	labelled                  // it has an assignment
	trashed                   // it is in the trash, and is to be a spare
)

func claimOf(label group.Label, list slot.Hash, kind claimKind) seatClaim {
	return seatClaim{label.Shelf, label.Order, list, label.Mark.Generation, kind}
}

var errSeatsClaimed = errors.New("the inventory must wait until the host's seats have been written")

// claimingSeats passes on the pages of an inventory until one has seats to claim. It claims those, and those
// of all later pages, and then yields [errSeatsClaimed]. A host has one such inventory in a generation.
func (s *Service) claimingSeats(ctx context.Context, g belief.Generation, h members.OwnHost) iter.Seq2[[]api.Holding, error] {
	claimed := true
	s.inventories.With(h.Monitor, func(schedule *inventorySchedule) { claimed = schedule.claims.generation == g.Number })
	if claimed || !g.WentBack() || h.Status.Scanned == g.Number {
		return s.pagesOf(ctx, h.Record, false)
	}
	return func(yield func([]api.Holding, error) bool) {
		held, sent := s.Catalog.ShelfCount(h.Record.Num), 0
		for page, err := range s.pagesOf(ctx, h.Record, true) {
			if sent += s.claimPage(ctx, g.Number, h.Record, page); sent == 0 && !yield(page, err) {
				return
			}
		}
		if sent > 0 {
			wait := claimWait{generation: g.Number, wanted: held + sent, held: held, until: s.SteadyTime() + s.Deadline.CallOverdue()}
			s.inventories.With(h.Monitor, func(schedule *inventorySchedule) { schedule.claims = wait })
			yield(nil, errSeatsClaimed)
		}
	}
}

// claimWait holds a host's second inventory back while its claims are being written.
type claimWait struct {
	generation   uint64
	wanted, held int // seats
	until        time.Duration
	proving      bool // an inventory has ended since, and has had the seats challenged
}

// holds reports false once the host has its seats, or has gained none for some time, as when a keeper has died with its claims.
func (w *claimWait) holds(held int, now, timeout time.Duration) bool {
	if held >= w.wanted {
		w.until = 0
	} else if held > w.held && now < w.until {
		w.held, w.until = held, now+timeout
	}
	return now < w.until
}

// extend keeps a wait going that has not ended. While seats come back in bulk a claim may queue for minutes. A second
// inventory would write its seat alone, and such writes would take etcd from the queues, so that more hosts gave up waiting.
func (w *claimWait) extend(now, timeout time.Duration) {
	if now < w.until {
		w.until = now + timeout
	}
}

// claimPage returns how many claims to seats keepers have accepted. It gives up on a slow host, whose seats should not wait for each other.
func (s *Service) claimPage(ctx context.Context, generation uint64, h catalog.Host, page []api.Holding) (sent int) {
	unseated := slices.DeleteFunc(withoutTrash(page), func(held api.Holding) bool {
		rec, known := s.Catalog.Group(held.Shelf.Group)
		return !held.Assigned || !held.Sealed || known && seatOf(rec, held.Shelf.Index).Host != group.Vacant
	})
	if len(unseated) < minClaims {
		return 0
	}
	node.Rand.Shuffle(len(unseated), func(i, j int) { unseated[i], unseated[j] = unseated[j], unseated[i] })
	for shelves := range slices.Chunk(unseated, claimsAtOnce) {
		claims, err := s.checkClaims(ctx, h, shelves)
		if sent += s.sendClaims(ctx, hostClaims{generation, h.Peer.ID, claims}); err != nil {
			break
		}
	}
	if sent > 0 { // Otherwise this inventory goes on, and records the spares itself.
		for claims := range slices.Chunk(s.claimsOfTrash(h, page), claimsAtOnce) {
			s.sendClaims(ctx, hostClaims{generation, h.Peer.ID, claims})
		}
	}
	return sent
}

// checkClaims returns the claims of some shelves, which are in a random order, and an error if there was no time to check them all.
func (s *Service) checkClaims(ctx context.Context, h catalog.Host, shelves []api.Holding) (claims []seatClaim, _ error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.Move())
	defer cancel()
	var mu sync.Mutex
	var doubted atomic.Bool
	check := func(held api.Holding, byLabel bool) error {
		c, ok := seatClaim{}, false
		if byLabel && !doubted.Load() {
			c, ok = s.claimByLabel(ctx, h, held)
		}
		if !ok {
			var failed bool
			if c, ok, failed = s.claimBySample(ctx, h, held); failed {
				doubted.Store(true)
			}
		}
		if ok {
			mu.Lock()
			defer mu.Unlock()
			claims = append(claims, c)
		}
		return ctx.Err()
	}
	spot := min(len(shelves), spotChecks)
	err := task.EachOfPaced(shelves[:spot], ShelvesAtOnce, s.load.AwaitProcessor, func(held api.Holding) error { return check(held, false) })
	if err == nil {
		err = task.EachOfPaced(shelves[spot:], ShelvesAtOnce, s.load.AwaitProcessor, func(held api.Holding) error { return check(held, true) })
	}
	return claims, err
}

// claimBySample describes and samples a shelf. failed means that the host could not bear out its inventory.
func (s *Service) claimBySample(ctx context.Context, h catalog.Host, held api.Holding) (_ seatClaim, ok, failed bool) {
	f, err := s.gather(ctx, h, held, true)
	if errors.Is(err, catalog.ErrConflict) { // Another host has just brought the group back.
		f, err = s.gather(ctx, h, held, true)
	}
	if err != nil || f.Shelf == nil {
		return seatClaim{}, false, !errors.Is(err, catalog.ErrNoQuorum) && !errors.Is(err, catalog.ErrConflict)
	}
	return claimOf(f.Shelf.Label, f.seen.Contents.List, sampled), s.isPlainClaim(f), f.FailedSample
}

// claimByLabel makes a claim with no call, if a shelf's label would tell the catalog nothing new but who has a seat.
func (s *Service) claimByLabel(ctx context.Context, h catalog.Host, held api.Holding) (seatClaim, bool) {
	rec, label, ok := s.plainLabel(h, held)
	// A seat that has been fenced has a history, which a label that may be false must not overwrite.
	ok = ok && label.Assigned && rec.Seats[label.Shelf.Index] == group.Seat{} && s.restoreAge(ctx, h, seats.Shown{Label: label}) == nil
	return claimOf(label, held.List, labelled), ok
}

// claimsOfTrash returns the claims of those shelves in a host's trash that are plainly spares, and are not yet recorded.
func (s *Service) claimsOfTrash(h catalog.Host, page []api.Holding) (claims []seatClaim) {
	for _, held := range page {
		if !held.Trashed || s.Catalog.SparesIn(held.Shelf.Group).StateOf(held.Shelf.Index, h.Num) != 0 {
			continue
		}
		s.load.AwaitProcessor()
		if _, label, ok := s.plainLabel(h, held); ok {
			claims = append(claims, claimOf(label, held.List, trashed))
		}
	}
	return claims
}

// plainLabel returns the label on a line of an inventory, if a current keeper signed it for that shelf
// and host, and the shelf agrees with its group's record.
func (s *Service) plainLabel(h catalog.Host, held api.Holding) (*group.Record, group.Label, bool) {
	rec, known := s.Catalog.Group(held.Shelf.Group)
	if !known || held.Label == nil || !hasListOf(rec, held) {
		return nil, group.Label{}, false
	}
	label, err := held.Label.Open(s.Self.Trust())
	chooserKnown := rec.ChosenBy != nil || label.ChosenBy == identity.ID{}
	return rec, label, err == nil && label.Shelf == held.Shelf && label.Host == h.Peer.ID && label.Code == rec.Code && chooserKnown
}

// hasListOf reports whether a host says that a shelf is sealed with its group's list, by a current keeper.
func hasListOf(rec *group.Record, held api.Holding) bool {
	return rec.Stage == group.Indexed && rec.Contents.Files > 0 && held.Sealed && !held.Void && held.List == rec.Contents.List
}

// isPlainClaim reports whether [Reconcile] would give a shelf a vacant seat, with no holes.
func (s *Service) isPlainClaim(f finding) bool {
	index := f.Held.Shelf.Index
	if f.Shelf == nil || f.Shelf.SignerRemoved || f.seen.Stage == group.Open || seatOf(f.seen, index).Host != group.Vacant {
		return false
	}
	list, listed := f.Shelf.Places, true
	if list.Contents() != f.seen.Contents {
		list, listed = s.Catalog.ListOf(f.seen)
	}
	f.List = list
	next, _ := Reconcile(f.seen, f.Evidence)
	return listed && len(f.Shelf.Lacking(list)) == 0 && seatOf(next, index).Host == f.Host.Num
}

// sendClaims sends each claim to the keeper of its group, and returns how many were accepted.
func (s *Service) sendClaims(ctx context.Context, all hostClaims) int {
	v, byKeeper := s.View(), map[identity.ID][]seatClaim{}
	for _, c := range all.Seats {
		keeper := v.KeeperOfGroup(c.Shelf.Group)
		byKeeper[keeper] = append(byKeeper[keeper], c)
	}
	var sent atomic.Int64
	keepers := v.Keepers
	task.Each(len(keepers), func(i int) {
		to := keepers[i].Peer
		if some := (hostClaims{all.Generation, all.Host, byKeeper[to.ID]}); len(some.Seats) > 0 && s.sendClaimsTo(ctx, to, some) == nil {
			sent.Add(int64(len(some.Seats)))
		}
	})
	return int(sent.Load())
}

func (s *Service) sendClaimsTo(ctx context.Context, keeper rpc.Peer, claims hostClaims) (err error) {
	if keeper.ID == s.ID() {
		_, err = s.acceptClaims(ctx, rpc.Caller{}, claims)
	} else {
		_, err = node.Ask(ctx, s.Node, s.Deadline.QuickCallTimeout(), claimCall, keeper, claims)
	}
	return err
}
