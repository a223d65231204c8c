package witness

import (
	"context"
	"sync"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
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

var chargesTask = &task.Kind{Name: "tell the witnesses of charges and quotas", Limit: 1}

// tellOfCharges is for those that came with no store. The witnesses are given the rest with the store's mark.
func (s *Service) tellOfCharges() {
	now, told := s.Catalog.ChargesChanged(), s.chargesTold.Load()
	if now != (pageMarks{}) && (told == nil || now != *told) && s.SteadyTime()-s.chargesDue >= s.Deadline.Beat() {
		s.chargesDue = s.SteadyTime()
		s.Tasks.Start(chargesTask, nil, func(ctx context.Context) error {
			_ = s.Record(ctx) // It is tried again, and status says why stores wait.
			return nil
		})
	}
}
