package audit

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// maxComplaints bounds what strangers can add to a host's record.
const maxComplaints = 2 * judge.DismissAt

// saveComplaint adds a complaint to a host's record, unless that has too many, or has one for
// the same shelf. One that has gone unserved for longer replaces that one, and keeps its date.
func (s *Service) saveComplaint(ctx context.Context, host catalog.Host, c catalog.Complaint) error {
	if _, _, ok := s.probeFor(host, c); !ok {
		return nil
	}
	for _, old := range host.Complaints { // One that the catalog refused keeps its date too.
		if old.Group == c.Group {
			c.MadeMS = min(c.MadeMS, old.MadeMS)
		}
	}
	return s.editComplaints(ctx, host.Num, func(complaints []catalog.Complaint) []catalog.Complaint {
		switch at := slices.IndexFunc(complaints, func(old catalog.Complaint) bool { return old.Group == c.Group }); {
		case at < 0 && len(complaints) < maxComplaints:
			return append(complaints, c)
		case at >= 0 && c.Unserved > complaints[at].Unserved:
			c.MadeMS = complaints[at].MadeMS
			complaints[at] = c
		}
		return complaints
	})
}

// dropComplaint removes a complaint that has had its verdict, or no longer applies.
func (s *Service) dropComplaint(ctx context.Context, num group.HostNum, c catalog.Complaint) error {
	return s.editComplaints(ctx, num, func(complaints []catalog.Complaint) []catalog.Complaint {
		return slices.DeleteFunc(complaints, func(old catalog.Complaint) bool { return old.Subject() == c.Subject() })
	})
}

// editComplaints writes to the catalog only if edit changes something, since most complaints are
// never saved. Those that the catalog refuses go in the host's status.
func (s *Service) editComplaints(ctx context.Context, num group.HostNum, edit func([]catalog.Complaint) []catalog.Complaint) (err error) {
	if h, _ := s.Catalog.Host(num); !slices.Equal(h.Complaints, edit(slices.Clone(h.Complaints))) {
		_, err = s.Catalog.UpdateHost(ctx, num, func(h *catalog.Host) error {
			h.Complaints = edit(h.Complaints)
			return nil
		})
	}
	s.members.MonitorOf(num).Publish(func(p *view.Status) {
		if unsaved := p.Unrecorded.Complaints; err != nil || len(unsaved) > 0 {
			p.Unrecorded.Complaints = edit(slices.Clone(unsaved))
		}
	})
	return err
}

func (s *Service) failedReadLately(h catalog.Host) bool {
	return h.Offences.Recent(s.Deadline, judge.FailedRead, s.Catalog.Clock()) > 0
}

// topUpComplaints returns the complaints that still apply, and adds random stripes of other
// shelves until there are enough to dismiss a host that fails them all. Those have the date of the oldest.
func (s *Service) topUpComplaints(h catalog.Host) []catalog.Complaint {
	stands := func(c catalog.Complaint) bool { _, _, ok := s.probeFor(h, c); return ok }
	complaints := slices.DeleteFunc(slices.Clone(h.Complaints), func(c catalog.Complaint) bool { return !stands(c) })
	for c := range s.randomStripes(h, byBytes) {
		if len(complaints) >= judge.DismissAt {
			break
		} else if !slices.ContainsFunc(complaints, func(old catalog.Complaint) bool { return old.Group == c.Group }) {
			c.MadeMS = accusedSince(h, c.MadeMS)
			complaints = append(complaints, c)
		}
	}
	return complaints
}

// accusedSince returns the date of the oldest complaint against a host, if that is before some other.
func accusedSince(h catalog.Host, unixMS int64) int64 {
	for _, c := range h.Complaints {
		unixMS = min(unixMS, c.MadeMS)
	}
	return unixMS
}

// A weight turns the bytes of a shelf or a slot into its odds of being drawn.
type weight func(bytes int64) float64

func evenly(int64) float64        { return 1 }
func byBytes(bytes int64) float64 { return float64(max(bytes, 1)) }

// drawOrder returns the numbers below n in random order, the heavier ones tending to come first.
func drawOrder(n int, weightOf func(i int) float64) []int {
	order, keys := make([]int, n), make([]float64, n)
	for i := range order {
		order[i], keys[i] = i, node.Rand.ExpFloat64()/weightOf(i)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(keys[a], keys[b]) })
	return order
}

// randomStripes yields a random stripe from each of a host's shelves, in random order: as a
// complaint, and as the read that would check it.
func (s *Service) randomStripes(h catalog.Host, weigh weight) iter.Seq2[catalog.Complaint, api.ReadProbeRequest] {
	return func(yield func(catalog.Complaint, api.ReadProbeRequest) bool) {
		groups := s.Catalog.RecordsOf(h.Num)
		for _, i := range drawOrder(len(groups), func(i int) float64 { return weigh(s.ContentsOf(groups[i]).Span) }) {
			list := s.owedBy(h.Num, groups[i].ID)
			if len(list) == 0 {
				continue
			}
			place := list[drawOrder(len(list), func(i int) float64 { return weigh(list[i].End() - list[i].Offset) })[0]]
			stripe := node.Rand.Int64N(max(1, place.Entry.Layout().Stripes()))
			c := catalog.Complaint{Group: groups[i].ID, Offset: place.Offset, Stripe: stripe, MadeMS: time.Now().UnixMilli()}
			if req, _, stands := s.probeFor(h, c); stands && !yield(c, req) {
				return
			}
		}
	}
}

// owedBy returns the slots that a host must serve of one group.
func (s *Service) owedBy(num group.HostNum, id group.ID) group.List {
	rec, ok := s.Catalog.Group(id)
	if !ok || rec.IndexOf(num) < 0 {
		return nil
	}
	list, _ := s.Catalog.ListOf(rec)
	return seats.Owed(rec, rec.IndexOf(num), list)
}

// ReportComplaints warns of complaints that have waited too long for a verdict, whatever the
// reason. It goes by the view, so any keeper can tell. It leaves out retired hosts, whose
// slots are counted as lost already.
func (s *Service) ReportComplaints(v *view.View, r *api.SwarmReport) {
	var oldest time.Duration
	var example *view.Host
	for h := range v.All() {
		if h.Retired() || h.Shelves == 0 {
			continue
		}
		for _, c := range h.Status.Unrecorded.With(h.Record).Complaints {
			if age := s.Age(c.MadeMS); age > s.Deadline.ComplaintLimit() {
				r.ComplaintsOverdue++
				if age > oldest {
					oldest, example = age, h
				}
			}
		}
	}
	if example != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d complaints that a host fails its readers are still without a verdict, "+
			"so some slots may be lost and not counted; the oldest, against host %v, has waited for %v",
			r.ComplaintsOverdue, example.Record.Peer.ID, node.InSeconds(oldest.Seconds())))
	}
}
