package report

import (
	"fmt"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// surplusGuests counts the groups in which one invitation and the guests together hold more seats than a file
// can spare. Like the limit on each invitation, that applies only while enough invitations are in use.
type surplusGuests struct {
	groups  int
	example group.HostNum // of such an invitation
}

func (c *surplusGuests) add(m misplacement) {
	if m.withGuests != group.Vacant {
		c.groups, c.example = c.groups+1, max(c.example, m.withGuests)
	}
}

// surplusSet is such groups, each with a host of its largest invitation.
type surplusSet struct {
	hosts  map[group.ID]group.HostNum
	groups map[group.HostNum]int // that have each as that host
}

func newSurplusSet() surplusSet {
	return surplusSet{map[group.ID]group.HostNum{}, map[group.HostNum]int{}}
}

// add takes a group that is not in the set.
func (s surplusSet) add(id group.ID, host group.HostNum) {
	s.hosts[id] = host
	s.groups[host]++
}

func (s surplusSet) remove(id group.ID) {
	if host, in := s.hosts[id]; in {
		delete(s.hosts, id)
		if s.groups[host]--; s.groups[host] == 0 {
			delete(s.groups, host)
		}
	}
}

func (s surplusSet) sum() surplusGuests {
	sum := surplusGuests{groups: len(s.hosts)}
	for host := range s.groups {
		sum.example = max(sum.example, host)
	}
	return sum
}

func (c surplusGuests) report(v *view.View, r *api.SwarmReport) {
	if c.groups > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("in %d groups the guests and one invitation, such as %q, together hold more slots than a file can spare, "+
			"so whoever has that invitation could destroy those files. The guests give way as soon as other hosts have room; "+
			"if this lasts, add hosts with the other invitations", c.groups, v.Host(c.example).Record.Voucher.Peek().Name))
	}
}
