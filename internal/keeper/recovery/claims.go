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
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A lost catalog has 24 million seats to get back, and etcd takes about 10,000 writes a second. So a host's first
// inventory checks its shelves as usual, but does not write the plain cases itself: a whole shelf, and a vacant seat. It sends
// those as claims to each group's keeper, which writes many seats of a group at once (claimqueue.go). A second inventory
// then does whatever is left, and only that one counts the host as heard. So a claim that is lost costs only time.

const (
	// minClaims is the fewest shelves that are worth a second inventory.
	minClaims = ShelvesAtOnce
	// claimsAtOnce is how many shelves are checked before their claims are sent.
	claimsAtOnce = 1024
)

var claimCall = rpc.Call[hostClaims, rpc.None]{Path: "/v1/keepers/claims", From: identity.Keeper, Limit: claimsAtOnce * 128}

// hostClaims is the claims of one host to the groups of one keeper.
type hostClaims struct {
	Generation uint64      `cbor:"1,keyasint"`
	Host       identity.ID `cbor:"2,keyasint"`
	Seats      []seatClaim `cbor:"3,keyasint"`
}

// seatClaim says that a shelf has a current keeper's assignment, names every file of a packing list, and has proved a sample of them.
type seatClaim struct {
	Shelf group.ShelfID `cbor:"1,keyasint"`
	Order uint32        `cbor:"2,keyasint"` // of its label
	List  slot.Hash     `cbor:"3,keyasint"`
}

var errSeatsClaimed = errors.New("the inventory must wait until the host's seats have been written")

// claimingSeats passes on the pages of an inventory until one has seats to claim. It claims those, and those
// of all later pages, and then yields [errSeatsClaimed]. A host has one such inventory in a generation.
func (s *Service) claimingSeats(ctx context.Context, g belief.Generation, h members.OwnHost, pages iter.Seq2[[]api.Holding, error]) iter.Seq2[[]api.Holding, error] {
	claimed := true
	s.inventories.With(h.Monitor, func(schedule *inventorySchedule) { claimed = schedule.claims.generation == g.Number })
	if claimed || !g.WentBack() || h.Status.Scanned == g.Number {
		return pages
	}
	return func(yield func([]api.Holding, error) bool) {
		held, sent := s.Catalog.ShelfCount(h.Record.Num), 0
		for page, err := range pages {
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

// claimPage returns how many claims keepers have accepted. It gives up on a slow host, whose seats should not wait for each other.
func (s *Service) claimPage(ctx context.Context, generation uint64, h catalog.Host, page []api.Holding) (sent int) {
	unseated := slices.DeleteFunc(slices.Clone(page), func(held api.Holding) bool {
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
	return sent
}

// checkClaims returns the claims of some shelves, and an error if there was no time to check them all.
func (s *Service) checkClaims(ctx context.Context, h catalog.Host, shelves []api.Holding) (claims []seatClaim, _ error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.Move())
	defer cancel()
	var mu sync.Mutex
	err := task.EachOfPaced(shelves, ShelvesAtOnce, s.load.AwaitProcessor, func(held api.Holding) error {
		f, err := s.gather(ctx, h, held, true)
		if errors.Is(err, catalog.ErrConflict) { // Another host has just brought the group back.
			f, err = s.gather(ctx, h, held, true)
		}
		if err == nil && s.isPlainClaim(f) {
			mu.Lock()
			defer mu.Unlock()
			claims = append(claims, seatClaim{held.Shelf, f.Shelf.Label.Order, f.seen.Contents.List})
		}
		return ctx.Err()
	})
	return claims, err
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
