package recovery

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/handover"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

var (
	inventoryTask = &task.Kind{Name: "take an inventory", Limit: mostInventoryShares * usualInventories}
	clearTask     = &task.Kind{Name: "clear out a banned or dismissed host", Limit: 8}
)

// A keeper takes usualInventories at once for each hostsPerShare of its own. Each waits for most of a second, for round
// trips and a tick, so with 8,000 hosts a fixed number left half of its cores idle in a recovery.
const usualInventories, hostsPerShare, mostInventoryShares = 64, 2000, 4

// inventoriesAtOnce shrinks with the challenge queue's room, since all of a keeper's hosts may fall due at once.
func (s *Service) inventoriesAtOnce() int {
	shares := min(1+len(s.View().Own)/hostsPerShare, mostInventoryShares)
	return max(1, shares*min(usualInventories, s.load.Room()/2))
}

// ShelvesAtOnce is how many of a host's shelves are looked at together, so that a slow
// host's delays do not add up.
const ShelvesAtOnce = 32

// maxFindings bounds the shelves that one inventory holds in memory to act on. The rest wait for the next.
const maxFindings = 8 * api.InventoryPage

// inventorySchedule is when one of this keeper's hosts is to show its shelves.
type inventorySchedule struct {
	last, next time.Duration
	// No inventory is taken in generation heldIn before heldUntil, whatever reason the host gives.
	heldIn    uint64
	heldUntil time.Duration
	claims    claimWait
}

// startInventories compares each host's shelves with the catalog: once a period, in
// each new generation, and whenever there is reason to think that they differ.
func (s *Service) startInventories(v *view.View) {
	for _, w := range s.dueInventories(v.Generation.Number) {
		if s.Tasks.Count(inventoryTask) >= s.inventoriesAtOnce() {
			return
		} else if h, ok := w.Snapshot(); ok {
			s.inventories.With(w, func(schedule *inventorySchedule) {
				if s.startInventory(v.Generation, h) {
					schedule.last, schedule.next = h.Now.Real, h.Now.Real+s.Settings.ProofPeriod()
				}
			})
		}
	}
}

// dueInventories returns the hosts that are due, the one whose last inventory is oldest
// first. There may not be room for all, and some must not have two before another has one.
// Keys are free, so each machine's second host with no seat comes after every machine's first.
func (s *Service) dueInventories(generation uint64) (due []*members.Monitor) {
	last, seatlessOn := map[*members.Monitor]time.Duration{}, map[*members.Monitor]string{}
	refilling := s.View().Refilling || s.View().Trickling
	for h := range s.members.Own() {
		if !h.Ready || h.CheckedIn != generation {
			continue
		}
		s.inventories.With(h.Monitor, func(schedule *inventorySchedule) {
			if h.InventoryWanted {
				h.Monitor.AcceptInventoryRequest()
				schedule.next = 0
			}
			seats := s.Catalog.ShelfCount(h.Record.Num)
			if refilling {
				schedule.claims.extend(h.Now.Real, s.Deadline.CallOverdue())
			}
			held := schedule.heldIn == generation && h.Now.Real < schedule.heldUntil || schedule.claims.holds(seats, h.Now.Real, s.Deadline.CallOverdue())
			if !held && (h.Now.Real >= schedule.next || h.Status.Scanned != generation) {
				due, last[h.Monitor] = append(due, h.Monitor), schedule.last
				if seats == 0 {
					seatlessOn[h.Monitor] = h.Record.Machine
				}
			}
		})
	}
	slices.SortStableFunc(due, func(a, b *members.Monitor) int { return cmp.Compare(last[a], last[b]) })
	turn, turns := map[*members.Monitor]int{}, map[string]int{}
	for _, w := range due {
		if machine, seatless := seatlessOn[w]; seatless {
			turn[w] = turns[machine]
			turns[machine]++
		}
	}
	slices.SortStableFunc(due, func(a, b *members.Monitor) int { return turn[a] - turn[b] })
	return due
}

// BringInventoryForward has a host's inventory taken soon, for a reason that the host itself
// gives. It leaves a gap since the last, or the host could have one after another.
func (s *Service) BringInventoryForward(w *members.Monitor) {
	s.inventories.With(w, func(schedule *inventorySchedule) {
		schedule.next = min(schedule.next, schedule.last+s.Deadline.Recheck())
	})
}

// runInventory takes one host's inventory, acts on what it shows, and records that
// the host has been heard.
func (s *Service) runInventory(ctx context.Context, g belief.Generation, h members.OwnHost) error {
	defer func() {
		if s.Tasks.Count(inventoryTask) >= usualInventories {
			s.News.Raise() // Others may be waiting for room.
		}
	}()
	number := g.Number
	findings, compared, err := s.takePages(ctx, h.Record, s.claimingSeats(ctx, g, h))
	if errors.Is(err, errSeatsClaimed) {
		return nil
	}
	settled := compared != nil && s.actOnAll(ctx, findings) == nil && err == nil && !compared.growing && compared.onRecord
	// A wait that counted a host whose files found no room, or are in unread trash, could end, and those files would be denied.
	heard := err == nil && compared.isWhole() && g.KeptItsDisk(h.Record.Peer.ID, h.HasTally, compared.oldest)
	claimed := false
	s.inventories.With(h.Monitor, func(schedule *inventorySchedule) {
		soon := s.SteadyTime() + s.Deadline.Recheck()
		if compared != nil && compared.places > catalog.UnlistedAllowance {
			// Hold the next inventory back. Otherwise the host could have a megabyte written to etcd every beat.
			schedule.heldIn, schedule.heldUntil = number, soon
		}
		if !settled || !heard || len(findings) == maxFindings {
			schedule.next = min(schedule.next, soon)
		}
		claimed, schedule.claims.proving = schedule.claims.generation == number && !schedule.claims.proving, true
	})
	if err != nil {
		if claimed { // A host must not put off the proofs of its unproved seats by failing its inventory.
			h.Monitor.ProveSoon()
		}
		return err
	}
	if h.Status.Scanned != number && g.WentBack() {
		// The catalog may have forgotten that the host fails its readers, and may give it
		// seats whose shelves it has since dropped.
		s.audit.ProbeSoon(h.Monitor)
		h.Monitor.ProveSoon()
	}
	void := slices.ContainsFunc(findings, func(f finding) bool { return f.Held.Void && f.seen.IndexOf(h.Record.Num) == f.Held.Shelf.Index })
	h.Monitor.Publish(func(p *view.Status) {
		p.Void, p.SparesKnown = void, true
		if p.Scanned = number; heard {
			p.Heard = number
		}
	})
	return nil
}

// StartClearing has the shelves of a banned or dismissed host handed over. No keeper monitors
// such a host once its last seat has moved, but it goes on asking to join. Were its old
// shelves kept, a lost catalog could seat them again.
func (s *Service) StartClearing(h catalog.Host) {
	if s.View().Phase == view.Scanning || time.Since(s.cleared.Get(h.Num)) < s.Deadline.Grace() {
		return
	}
	s.Tasks.Start(clearTask, h.Num, func(ctx context.Context) error {
		defer s.cleared.Set(h.Num)
		findings, _, err := s.takeInventory(ctx, h)
		return errors.Join(err, s.actOnAll(ctx, findings))
	})
}

// takeInventory tells the catalog of every group, seat and file that the host has and
// the catalog lacks. It returns the shelves that need some action, and how all of
// them compare with the lists, if it got that far. It holds one page at a time, and
// a bounded amount from the pages before.
func (s *Service) takeInventory(ctx context.Context, h catalog.Host) ([]finding, *comparison, error) {
	return s.takePages(ctx, h, s.pagesOf(ctx, h, false))
}

func (s *Service) takePages(ctx context.Context, h catalog.Host, pages iter.Seq2[[]api.Holding, error]) (findings []finding, compared *comparison, err error) {
	compared, strays := newComparison(), handover.StrayNotes{}
	var spares []group.ShelfID
	before := s.Catalog.SparesOn(h.Num)
	for page, pageErr := range pages {
		if pageErr != nil {
			return findings, nil, pageErr
		}
		page = slices.DeleteFunc(page, func(held api.Holding) bool {
			if held.Unreadable {
				s.noteUnreadable(compared, h, held)
			}
			return held.Unreadable
		})
		found, reconcileErr := s.reconcilePage(ctx, h, withoutTrash(page))
		reconcileErr = cmp.Or(reconcileErr, s.findSpares(ctx, h, page, &spares, compared))
		findings = append(findings, found[:min(len(found), maxFindings-len(findings))]...)
		s.handover.NoteStrays(strays, h, withoutTrash(page))
		if err = cmp.Or(err, reconcileErr); err == nil {
			s.compareWithLists(ctx, compared, h, page)
		}
	}
	s.handover.SetStrays(h, strays)
	s.recordSpares(ctx, h, before, spares)
	if err != nil {
		return findings, nil, errors.Join(err, s.recordUnreadTrash(ctx, h, compared))
	}
	return findings, compared, s.recordComparison(ctx, compared, h)
}

var errEndless = errors.New("the host's inventory does not end")

// pagesOf yields the pages of a host's inventory, up to the last or to an error. No shelf comes
// twice, since that would cost its seat's holder as many proofs. A host has a day for all its pages.
func (s *Service) pagesOf(ctx context.Context, h catalog.Host, withLabels bool) iter.Seq2[[]api.Holding, error] {
	return func(yield func([]api.Holding, error) bool) {
		req := api.InventoryRequest{WithTrash: true, WithUnreadable: true, Set: s.Self.Trust().SignedSet(), WithLabels: withLabels}
		req.ExamineTrash = withLabels || !s.View().HasShown(h.Num) // Or each shelf there would have to be described.
		for began := time.Now(); time.Since(began) < s.Deadline.Day(); {
			page, err := node.Ask(ctx, s.Node, s.Deadline.SlowCallTimeout(), api.Inventory, h.Peer, req)
			if err == nil {
				// A shelf is ordered only after its record is written. So once we have caught
				// up, a shelf that the records cannot explain is news.
				err = s.Catalog.Sync(ctx)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			last := len(page) < api.InventoryPage
			page = slices.DeleteFunc(page, func(held api.Holding) bool { return !req.Includes(held.Shelf) })
			slices.SortFunc(page, func(a, b api.Holding) int { return a.Shelf.Compare(b.Shelf) })
			page = slices.CompactFunc(page, func(a, b api.Holding) bool { return a.Shelf == b.Shelf })
			if len(page) > 0 {
				req.After = new(page[len(page)-1].Shelf)
			} else if !last {
				break
			}
			if !yield(page, nil) || last {
				return
			}
		}
		yield(nil, errEndless)
	}
}

// reconcilePage reconciles each shelf of a page, and returns those that need some action.
func (s *Service) reconcilePage(ctx context.Context, h catalog.Host, page []api.Holding) (findings []finding, err error) {
	// Each host starts somewhere else, so that they seldom race for one record.
	node.Rand.Shuffle(len(page), func(i, j int) { page[i], page[j] = page[j], page[i] })
	var mu sync.Mutex
	err = task.EachOf(page, ShelvesAtOnce, func(held api.Holding) error {
		f, err := s.reconcileShelf(ctx, h, held)
		if err == nil && f.action != Nothing {
			mu.Lock()
			defer mu.Unlock()
			findings = append(findings, f)
		}
		return err
	})
	return findings, err
}
