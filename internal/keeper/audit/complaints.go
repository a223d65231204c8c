package audit

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

var (
	anonymousTask = &task.Kind{Name: "check an anonymous complaint", Limit: 32}
	complaintTask = &task.Kind{Name: "check a complaint", Limit: 32}
	forwardTask   = &task.Kind{Name: "forward a complaint", Limit: 32}
)

// complain takes a complaint from anyone, so a complaint proves nothing. It only makes the
// host's keeper read that stripe for itself.
func (s *Service) complain(_ context.Context, from rpc.Caller, c api.Complaint) (rpc.None, error) {
	v := s.View()
	if v.Session == 0 {
		return rpc.None{}, node.ErrNoQuorum
	}
	accused, ok := s.Catalog.HostByID(c.Host)
	if !ok {
		return rpc.None{}, nil
	}
	if from.Role != identity.Keeper {
		c.By = s.complainant(from, accused)
	}
	// Only the host's own keeper knows whether it answers pings throughout a check.
	keeper := v.Host(accused.Num).Keeper
	entry := catalog.Complaint{Group: c.Group, Offset: c.Offset, Stripe: c.Stripe, MadeMS: time.Now().UnixMilli()}
	if keeper == s.ID() {
		kind := anonymousTask
		if c.By != nil {
			kind = complaintTask
		}
		s.startCheck(kind, accused, entry, &c)
	}
	for _, other := range v.Others() {
		if other.ID == keeper && from.Role != identity.Keeper {
			s.Tasks.Start(forwardTask, node.HostInGroup{Group: c.Group, Host: accused.Num}, func(ctx context.Context) error {
				if _, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.Complain, other, c); err != nil {
					return s.saveComplaint(ctx, accused, entry) // for the keeper that takes the host over
				}
				return nil
			})
		}
	}
	return rpc.None{}, nil
}

// complainant returns a caller's key if that is not free to make: an operator's, or
// that of a host with seats, other than the accused. Anyone else is anonymous.
func (s *Service) complainant(from rpc.Caller, accused catalog.Host) *identity.ID {
	h, enrolled := s.Catalog.HostByID(from.ID)
	if from.Role == identity.Operator || enrolled && h.Num != accused.Num && s.Catalog.ShelfCount(h.Num) > 0 {
		return &from.ID
	}
	return nil
}

// checkWithinLimit drops a complaint that is over the limit. A check that costs the host its
// shelf is refunded, so the limit never delays the checks of a real liar.
func (s *Service) checkWithinLimit(ctx context.Context, accused catalog.Host, entry catalog.Complaint, c *api.Complaint) error {
	refund, ok := s.limit.take(accused.Num, c.By, time.Now())
	if !ok {
		return nil
	}
	err := s.checkComplaint(ctx, accused, entry, c.Evidence)
	if _, _, owed := s.probeFor(accused, entry); !owed {
		refund()
	}
	return err
}

// A check reads under a megabyte, so false complaints of each kind can cost a host about 3 MB in
// a grace, and a keeper 5 MB a second.
const (
	checksPerHost   = 4  // in a grace; more than it takes to ban or dismiss a host
	checksPerKeeper = 32 // in a beat
)

// complaintLimit limits the checks that complaints start. Known complainants have an allowance
// of their own, or a liar could use it all up with anonymous complaints of a shelf that it
// serves well. Each of them may have one check of a host from it in a grace.
type complaintLimit struct {
	anonymous, known checkLimit
	byComplainant    *recent.Limiter[complaintBy]
}

type complaintBy struct {
	complainant identity.ID
	accused     group.HostNum
}

func newComplaintLimit(d settings.Deadline) complaintLimit {
	return complaintLimit{newCheckLimit(d), newCheckLimit(d), recent.NewLimiter[complaintBy](1, d.Grace())}
}

// take reports whether a complaint may be checked, and returns the function that refunds it.
func (r complaintLimit) take(accused group.HostNum, by *identity.ID, now time.Time) (refund func(), ok bool) {
	if by != nil {
		if key := (complaintBy{*by, accused}); r.byComplainant.Take(key, now) {
			if r.known.take(accused, now) {
				return func() { r.known.refund(accused); r.byComplainant.Refund(key) }, true
			}
			r.byComplainant.Refund(key)
		}
	}
	return func() { r.anonymous.refund(accused) }, r.anonymous.take(accused, now)
}

// checkLimit limits checks for each host, and in all.
type checkLimit struct {
	byHost *recent.Limiter[group.HostNum]
	inAll  *recent.Limiter[struct{}]
}

func newCheckLimit(d settings.Deadline) checkLimit {
	return checkLimit{recent.NewLimiter[group.HostNum](checksPerHost, d.Grace()), recent.NewLimiter[struct{}](checksPerKeeper, d.Beat())}
}

func (r checkLimit) take(accused group.HostNum, now time.Time) bool {
	if !r.byHost.Take(accused, now) {
		return false
	} else if !r.inAll.Take(struct{}{}, now) {
		r.byHost.Refund(accused)
		return false
	}
	return true
}

func (r checkLimit) refund(accused group.HostNum) {
	r.byHost.Refund(accused)
	r.inAll.Refund(struct{}{})
}
