package intake

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A ticket costs nothing, so it keeps no room from another operator. While all tickets together are a sliver of what the swarm
// could still take, they are firm: they fit in the margin above [forecast.AdmitShare]. The others are provisional. Those are
// admitted once their slots are on the hosts, against one count for all keepers, and before any proof, as hosts keep what they have proved.
//
// journal/a-ticket-reserves-nothing.md has the reasons.

// firmParts is how many times all firm tickets must fit in what the swarm could still take.
// The margin up to [forecast.UnderWayShare] is one part in 17 of an empty swarm.
const firmParts = 20

// maxAdmissions is how often one ticket is admitted. The second is for a store that had to send a slot again.
const maxAdmissions = 2

type ticketKind int

const (
	undecided ticketKind = iota
	firm
	provisional
)

// admission is how a ticket counts against what the swarm can take. The ticket table's lock guards it, and
// its kind does not change once the ticket has a place.
type admission struct {
	kind  ticketKind
	until time.Time // a provisional one counts against all operators until then
	times int
}

func (t *ticket) isCommitting() bool { return time.Now().Before(t.admission.until) }

// underWay sums some tickets.
type underWay struct {
	Files int64 `cbor:"1,keyasint"`
	Span  int64 `cbor:"2,keyasint"`
}

func (u underWay) plus(other underWay) underWay {
	return underWay{u.Files + other.Files, u.Span + other.Span}
}

func (u underWay) times(n int) underWay { return underWay{u.Files * int64(n), u.Span * int64(n)} }

// sum adds up the tickets that count. The caller holds the lock.
func (tt *ticketTable) sum(counts func(*ticket) bool) (u underWay) {
	for t := range tt.tickets {
		if counts(t) {
			u = u.plus(underWay{int64(len(t.places)), t.places.Span()})
		}
	}
	return u
}

// fits reports whether the swarm could take some stores so many times over. The view may lack the latest commits.
// A store is committed before it leaves its table, so a sum that was made before this call misses none.
func (s *Service) fits(v *view.View, u underWay, times int) bool {
	network, after := s.CurrentSettings(), v.Holdings
	slots := int64(times * network.Code.N)
	after.Stored = s.Catalog.Totals().Stored.Plus(network.Code, slots*u.Files, slots*u.Span)
	return forecast.Admits(network, after)
}

// fitsSent is [Service.fits] for the stores that are committing, of which t is one.
func (s *Service) fitsSent(v *view.View, t *ticket, u underWay) bool {
	return s.fits(v, u, 1) && (!t.term.IsTemporary() || s.staysWithin(lastShare, v, u, true))
}

const nearlyFull = "the swarm is nearly full: the stores that are under way may take all that it could heal in time"

// admitTicket is [Service.Admit] for a ticket's files, on top of its operator's other stores. It decides the ticket's kind.
func (s *Service) admitTicket(v *view.View, t *ticket) error {
	if err := s.Admit(v, t.places.Span()); err != nil {
		return err
	}
	d := &s.table
	d.mu.Lock()
	defer d.mu.Unlock()
	own := d.sum(func(o *ticket) bool { return o == t || o.operator == t.operator && o.admission.kind != undecided })
	allFirm := d.sum(func(o *ticket) bool { return o == t || o.admission.kind == firm })
	temporary, keepers := t.term.IsTemporary(), max(1, len(v.Working))
	switch {
	case temporary && !s.staysWithin(temporaryShare, v, own, false):
		return s.overShare()
	case !s.fits(v, own, 1):
		return s.busy(nearlyFull)
	case s.fits(v, allFirm, firmParts*keepers) && (!temporary || s.staysWithin(lastShare, v, allFirm.times(keepers), false)):
		t.admission.kind = firm
	default:
		t.admission.kind = provisional
	}
	return nil
}

// admitSent admits a provisional ticket whose operator says that it has sent the slots. If that fails, the ticket ends.
func (s *Service) admitSent(ctx context.Context, t *ticket) error {
	s.table.mu.Lock()
	needless, spent := t.admission.kind != provisional || t.isCommitting(), t.admission.times >= maxAdmissions
	if !needless {
		t.admission.times++
	}
	s.table.mu.Unlock()
	why := nearlyFull
	switch v := s.View(); {
	case needless:
		return nil
	case spent || !s.slotsHaveArrived(ctx, t):
		why = "the swarm is nearly full, and this store's slots did not reach its hosts in time"
	case s.holdRoom(ctx, v, t):
		return nil
	// Two keepers may each have given way to the other, so they try again in turn.
	case pause.For(ctx, s.Deadline.Retry()*time.Duration(1+slices.Index(v.Working, s.ID()))/time.Duration(1+len(v.Working))) && s.holdRoom(ctx, v, t):
		return nil
	}
	s.table.release(t)
	return rpc.Errorf(rpc.Conflict, "%s; offer the file again", why)
}

// holdRoom counts t among the stores that are committing, if they all fit. It counts here before
// the other keepers are asked, so of two stores at least one sees both.
func (s *Service) holdRoom(ctx context.Context, v *view.View, t *ticket) bool {
	d := &s.table
	d.mu.Lock()
	here := d.sum(func(o *ticket) bool { return o == t || o.isCommitting() })
	fits := s.fitsSent(v, t, here)
	if fits {
		t.admission.until = time.Now().Add(s.Deadline.CommitLease() + api.FingerprintTime(t.places.Span()))
	}
	d.mu.Unlock()
	if !fits || len(v.Others()) == 0 {
		return fits
	}
	if all := here.plus(s.committingElsewhere(ctx, v, here)); s.Catalog.Sync(ctx) == nil && s.fitsSent(v, t, all) {
		return true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	t.admission.until = time.Time{}
	return false
}

var committingCall = rpc.Call[rpc.None, underWay]{Path: "/v1/keepers/committing", From: identity.Keeper, Class: rpc.Control}

func (s *Service) tellCommitting(context.Context, rpc.Caller, rpc.None) (underWay, error) {
	s.table.mu.Lock()
	defer s.table.mu.Unlock()
	return s.table.sum((*ticket).isCommitting), nil
}

// committingElsewhere takes a silent keeper to have as much as this one, so keepers that cannot reach each other take equal shares.
func (s *Service) committingElsewhere(ctx context.Context, v *view.View, here underWay) (sum underWay) {
	others := v.Others()
	theirs := slices.Repeat([]underWay{here}, len(others))
	task.Each(len(others), func(i int) {
		if time.Since(s.unanswered.Get(others[i].ID)) < s.Deadline.Beat() {
			return
		}
		if u, err := node.Ask(ctx, s.Node, s.Deadline.QuickCallTimeout(), committingCall, others[i], rpc.None{}); err == nil {
			theirs[i] = u
		} else if ctx.Err() == nil {
			s.unanswered.Set(others[i].ID)
		}
	})
	for _, u := range theirs {
		sum = sum.plus(u)
	}
	return sum
}

// slotsHaveArrived reports whether k hosts serve the end of a ticket's largest file. Unlike a proof, a read makes no host keep it.
func (s *Service) slotsHaveArrived(ctx context.Context, t *ticket) bool {
	p := slices.MaxFunc(t.places, func(a, b group.Place) int { return cmp.Compare(a.Entry.Size, b.Entry.Size) })
	layout := p.Entry.Layout()
	rec, ok := s.Catalog.Group(t.group.id)
	if !ok || layout.Stripes() == 0 {
		return ok
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.ShortCallTimeout())
	defer cancel()
	last := api.Span{Offset: p.Offset, Root: [8]byte(p.Entry.Root[:]), From: layout.Stripes() - 1, To: layout.Stripes()}
	_, _, _, length := layout.Stripe(last.From)
	hosts, enough := s.PeersOf(rec), int64(rec.Code.K)
	var served atomic.Int64
	task.Each(len(hosts), func(i int) {
		reply, err := api.ReadShelf.Do(ctx, s.Client, hosts[i], api.ReadRequest{Shelf: group.ShelfID{Group: rec.ID, Index: i}, Form: api.Blocks, Spans: []api.Span{last}})
		if err != nil {
			return
		}
		defer reply.Close()
		if _, err = io.ReadFull(reply, new(api.Load)[:]); err == nil {
			_, err = readBlock(reply, length)
		}
		if err == nil && served.Add(1) == enough {
			cancel()
		}
	})
	return served.Load() >= enough
}
