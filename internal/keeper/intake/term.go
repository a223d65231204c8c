package intake

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Temporary files must not crowd out permanent ones, so they are refused sooner.
const (
	// temporaryShare is how much of all that the swarm could admit it may hold, once it has a new temporary file.
	temporaryShare = 0.8
	// lastShare is the same if every store that is under way ends well. A ticket keeps no room from other operators.
	lastShare = 0.9
)

// mayCountOn reports whether a copy in a group will be kept for as long as a new one would. A temporary one
// must have come by a commit. A recovery gives its group a new term, but an earlier catalog may yet come back, and end it sooner.
func (s *Service) mayCountOn(rec *group.Record, term settings.Term) bool {
	return !term.IsTemporary() || rec.Checked && rec.HasTermLeft(term, s.Catalog.ClockAtMost(), time.Now())
}

// beginDay renews an operator's allowance, if that is due and the offer is of temporary files.
func (s *Service) beginDay(ctx context.Context, from rpc.Caller, req api.OfferRequest) error {
	if req.Files[0].Term.IsTemporary() && s.Catalog.BeginDay(ctx, from.ID) != nil {
		return s.Unavailable()
	}
	return nil
}

// checkAllowance refuses temporary files that would take their operator past its allowance.
func (s *Service) checkAllowance(from rpc.Caller, cost, following int64) error {
	if a := s.Catalog.AllowanceOf(from.ID, from.Grant.Quota); a.PerDay > 0 && max(following, 0) > a.PerDay-cost {
		return rpc.Errorf(rpc.Denied, "over the allowance for temporary files: this store needs %d bytes, and a whole day's are %d; ask the network's admin for more",
			cost+max(following, 0), a.PerDay)
	} else if a.PerDay > 0 && max(following, 0) > a.PerDay-a.Today-cost {
		return rpc.Errorf(rpc.Denied, "over the allowance for temporary files: %d of the day's %d bytes are used, and this store needs %d more; "+
			"wait for a day at most, or ask the network's admin for more", a.Today, a.PerDay, cost+max(following, 0))
	}
	return nil
}

// errAllowance takes the place of [catalog.ErrOverQuota] for temporary files.
var errAllowance = rpc.Errorf(rpc.Denied, "over the allowance for temporary files; wait for a day at most, or ask the network's admin for more")

func (t *ticket) explain(err error) error {
	if err == catalog.ErrOverQuota && t.term.IsTemporary() {
		return errAllowance
	}
	return err
}

// headroom keeps a [view.Headroom] for each count of the hosts, since to make one sorts them all.
type headroom struct {
	mu      sync.Mutex
	counted time.Duration
	last    view.Headroom
}

func (h *headroom) of(v *view.View, network settings.Network) view.Headroom {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.counted != v.Counted {
		h.counted, h.last = v.Counted, v.Headroom(network)
	}
	return h.last
}

// staysWithin reports whether the swarm, with some more files, would hold no more than a share of what it could admit.
// Files that have been sent have taken their room on the hosts already.
func (s *Service) staysWithin(share float64, v *view.View, more underWay, sent bool) bool {
	network := s.CurrentSettings()
	n := int64(network.Code.N)
	after := s.Catalog.Totals().Stored.Plus(network.Code, n*more.Files, n*more.Span).Times(1 / share)
	if sent {
		after.Bytes -= n * more.Span
	}
	return s.headroom.of(v, network).Limit(after) == ""
}

// keptForPermanent returns the bytes of a host's room that a store must leave for permanent files. Those need n hosts
// with room, so the share holds on each host as well as in the sum, whose last fifth could lie on a few large ones.
// On a small host that fifth may fit no file, so it is at least as large as the store.
func (w constraints) keptForPermanent(room view.Room, h *view.Host) int64 {
	if !w.term.IsTemporary() {
		return 0
	}
	held := int64(h.Shelves-h.Unfilled)*room.Shelf + w.room
	return max(w.room, int64(float64(held)*(1-temporaryShare)/temporaryShare))
}

// fitsOnlyPermanent reports whether the hosts have room for a store only if it has no term.
func (s *Service) fitsOnlyPermanent(v *view.View, room int64) bool {
	const anyTerm settings.Term = 1 // The draw does not go by a term's length.
	fits := func(term settings.Term) bool {
		hosts, _ := s.draw(v, placement.Key{}, constraints{code: s.CodeForNewFiles(), term: term, room: room})
		return hosts != nil
	}
	return !fits(anyTerm) && fits(settings.Permanent)
}

// CheckShare fails if the swarm has temporary files, and no room left for another.
func (s *Service) CheckShare(v *view.View) error {
	if s.Catalog.Totals().TemporaryBytes > 0 && (!s.staysWithin(temporaryShare, v, underWay{}, false) || s.fitsOnlyPermanent(v, slot.Align)) {
		return s.overShare()
	}
	return nil
}

func (s *Service) overShare() error {
	return &rpc.Error{Code: rpc.Busy, RetryAfter: s.Deadline.Beat(),
		Message: "the swarm is full for temporary files, as the last fifth of its room is for permanent ones; it needs more hosts, space or faster links, or some terms to end"}
}
