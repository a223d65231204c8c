package witness

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// pageMarks says when each [api.ChargePage] last changed.
type pageMarks = [api.ChargePages]group.Mark

// chargePages has the pages that this keeper last signed.
type chargePages struct {
	mu      sync.Mutex
	changed pageMarks
	signed  [api.ChargePages]identity.Signed[api.ChargePage]
}

// pingWithCharges sends with a mark the pages that have changed since the witness last saved any.
func (s *Service) pingWithCharges(ctx context.Context, h catalog.Host, c *contact, req api.PingRequest) error {
	now := c.charges
	if req.SaveMark != nil {
		now = s.Catalog.ChargesChanged()
		req.Charges = s.pagesSince(c.charges, now)
	}
	reply, err := s.ping(ctx, api.Ping, h, req)
	if err != nil {
		return err
	} else if c.boot != 0 && reply.Boot != c.boot { // It may have lost its disk.
		now = pageMarks{}
	}
	c.charges, c.boot = now, reply.Boot
	return nil
}

// pagesSince returns those that a witness lacks.
func (s *Service) pagesSince(has, now pageMarks) (news []identity.Signed[api.ChargePage]) {
	p := &s.pages
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range uint8(api.ChargePages) {
		if now[i] == has[i] || now[i] == (group.Mark{}) {
			continue
		} else if now[i] != p.changed[i] {
			p.changed[i], p.signed[i] = now[i], identity.Sign(s.Self, api.ChargePage{Number: i, Changed: now[i], Charges: s.Catalog.Charges(i)})
		}
		news = append(news, p.signed[i])
	}
	return news
}

// tellOfCharges calls each witness that answers and may lack a page, since no store may come to bring it.
// Only a call shows that one has restarted, so each is called once in a deadline.
func (s *Service) tellOfCharges() {
	now, lately := s.Catalog.ChargesChanged(), s.lately()
	if now == (pageMarks{}) || s.SteadyTime()-s.chargesDue < s.Deadline.Beat() {
		return
	}
	s.chargesDue = s.SteadyTime()
	s.callMissing(poll{list: s.Catalog.Generation().Witnesses(), save: true,
		asks: func(h *view.Host) bool { return h.StatusAt.After(lately) },
		counts: func(_ *view.Host, c *contact) bool {
			return !c.calling && c.charges == now && time.Since(c.answeredAt) < time.Duration(s.Deadline)
		}})
}

// Register has a server answer this service's calls.
func (s *Service) Register(server *rpc.Server) { api.SetQuota.Handle(server, s.setQuota) }

var errQuotaNotSaved = rpc.Errorf(rpc.Unavailable, "the keepers have the quota, but would forget it with their catalog: too few of the hosts that witness the catalog have saved it")

// setQuota makes no first list of witnesses, which could be too short to last. Until [Service.Tick] does, the hosts that it would choose save the quota.
func (s *Service) setQuota(ctx context.Context, _ rpc.Caller, quota api.Quota) (rpc.None, error) {
	if quota.Bytes < 0 {
		return rpc.None{}, rpc.Errorf(rpc.Usage, "a quota cannot be negative")
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	if s.Catalog.SetQuota(ctx, quota) != nil {
		return rpc.None{}, s.Unavailable()
	}
	g := s.Catalog.Generation()
	list := g.Witnesses()
	if len(list) == 0 {
		list = s.choose(s.View())
	}
	if !s.isSavedBy(ctx, list, g.FormerWitnesses()) {
		return rpc.None{}, errQuotaNotSaved
	}
	return rpc.None{}, nil
}
