package report

import (
	"maps"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// placementRules is all that decides whether a group is misplaced, apart from its record.
type placementRules struct {
	limits          placement.Limits // for new groups
	earlier         map[erasure.Code]placement.Limits
	closed          bool
	sides, unsigned int         // as in the planner's swarm
	hosts           []hostPlace // by number

	// The same, in tables that fit the processor's cache. Machines, regions and invitations are
	// all domains here. They are numbered from one, and zero is no domain.
	domains []hostDomains // by host
	seats   []int16       // by domain; all zero between checks
}

// hostPlace is what placement's rules know of a host.
type hostPlace struct {
	machine, region string
	invitation      identity.InvitationID
	side            identity.Side
	guest           bool
	present         bool // Like placement, the counts leave out hosts that are neither members nor reachable.
	member, retired bool
}

type hostDomains struct {
	machine, region, invitation int32
	side                        identity.Side
	guest, present              bool
}

func newPlacementRules(v *view.View) placementRules {
	r := placementRules{
		limits: v.Limits, earlier: v.EarlierLimits, closed: v.Closed, sides: v.Sides, unsigned: v.Swarm.UnsignedInvitations,
		hosts: make([]hostPlace, len(v.Hosts)), domains: make([]hostDomains, len(v.Hosts)), seats: []int16{0},
	}
	machines, regions, invitations := map[string]int32{}, map[string]int32{}, map[identity.InvitationID]int32{}
	for h := range v.All() {
		member := h.Record.Standing == api.Good
		present := member || h.Reachable()
		r.hosts[h.Num] = hostPlace{h.Machine, h.Region, h.Invitation, h.Side, h.Guest, present, member, h.Retired()}
		d := &r.domains[h.Num]
		if d.side, d.guest, d.present = h.Side, h.Guest, present; !present {
			continue
		}
		d.machine = domainOf(&r, machines, h.Machine)
		if h.Region != "" { // Nothing says that hosts with no label fail together.
			d.region = domainOf(&r, regions, h.Region)
		}
		if h.Invitation != 0 {
			d.invitation = domainOf(&r, invitations, h.Invitation)
		}
	}
	return r
}

// domainOf returns a domain's number, and gives it one if it is new.
func domainOf[Name comparable](r *placementRules, numbers map[Name]int32, name Name) int32 {
	if numbers[name] == 0 {
		numbers[name], r.seats = int32(len(r.seats)), append(r.seats, 0)
	}
	return numbers[name]
}

func (r *placementRules) sameLimits(old placementRules) bool {
	same := func(is, was placement.Limits) bool {
		return is.PerMachine == was.PerMachine && is.PerRegion == was.PerRegion && maps.Equal(is.Extra, was.Extra)
	}
	return r.closed == old.closed && r.sides == old.sides && r.unsigned == old.unsigned && same(r.limits, old.limits) && maps.EqualFunc(r.earlier, old.earlier, same)
}

// hostsChangedSince returns the hosts that have changed in a way that could make a group misplaced.
// Those that have only gone out of reach, or lost their standing, come apart.
func (r *placementRules) hostsChangedSince(old placementRules) (changed, left []group.HostNum) {
	for num := range group.HostNum(max(len(r.hosts), len(old.hosts))) {
		is, was := rowOf(r.hosts, num), rowOf(old.hosts, num)
		if is == was {
			continue
		}
		was.present, was.member, was.retired = was.present && is.present, was.member && is.member, was.retired || is.retired
		if is == was {
			left = append(left, num)
		} else {
			changed = append(changed, num)
		}
	}
	return changed, left
}

// rowOf returns the zero row for a host that joined after a table was made.
func rowOf[Row any](table []Row, num group.HostNum) (row Row) {
	if int(num) < len(table) {
		return table[num]
	}
	return row
}

// check finds what is wrong with one group. The rules must have been made from v.
func (r *placementRules) check(v *view.View, rec *group.Record) misplacement {
	wrong, mayHaveStandIn := misplacement{rec: rec}, false
	guests, largest := 0, crowd{} // of the invitations
	limits, spare := v.Swarm.LimitsOf(rec.Code), rec.Code.N-rec.Code.K
	awaitsSides := v.Swarm.AwaitsSides(rec.Code)
	for i, seat := range rec.Seats {
		d := rowOf(r.domains, seat.Host)
		if seats := r.count(d.machine); seats > limits.PerMachine {
			wrong.machine = wrong.machine.worse(crowd{seats, seat.Host})
		}
		if seats := r.count(d.region); seats > limits.PerRegion && seats > limits.PerRegion+limits.Extra[r.hosts[seat.Host].region] {
			wrong.region = wrong.region.worse(crowd{seats, seat.Host})
		}
		if r.sides == 0 && !awaitsSides {
			d.invitation = 0
		}
		if r.seats[d.invitation]++; d.invitation != 0 {
			largest = largest.worse(crowd{int(r.seats[d.invitation]), seat.Host})
		} else if d.guest && d.present {
			guests++
		}
		if !(placement.Host{Guest: d.guest, Side: d.side}).MaySit(rec.Code, i) {
			mayHaveStandIn = true
		}
	}
	for _, seat := range rec.Seats {
		d := rowOf(r.domains, seat.Host)
		r.seats[d.machine], r.seats[d.region], r.seats[d.invitation] = 0, 0, 0
	}
	// Shares change with the swarm, and no shelf is moved for that. So a region counts only if it could take a file with it,
	// or placement may have given it more than its share: in a repair, or in an operator's own copy.
	if !rec.ShareWaived && rec.ChosenBy == nil && wrong.region.seats <= spare {
		wrong.region = crowd{}
	}
	if largest.seats+guests > spare {
		wrong.exposedTo = largest.host
	}
	if mayHaveStandIn {
		wrong.findStandIns(v)
	}
	return wrong
}

// count adds a host's seat to a domain's, and returns how many those are now.
func (r *placementRules) count(domain int32) int {
	if domain == 0 {
		return 0
	}
	r.seats[domain]++
	return int(r.seats[domain])
}
