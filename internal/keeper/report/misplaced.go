package report

import (
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// misplacedGroups keeps track of the groups that break a rule of placement. Each report brings it up to date with this
// keeper's own catalog and view, so it is never behind them, whatever has become of other keepers. That
// takes a look at only the groups whose records or hosts have changed, or at all if the limits have.
type misplacedGroups struct {
	mu     sync.Mutex
	cursor catalog.Cursor
	rules  placementRules
	found  map[group.ID]misplacement
}

// misplacement is all that is wrong with where one group lies.
type misplacement struct {
	rec             *group.Record
	machine, region crowd         // the largest that is over its limit
	guests          int           // that stand in for invited hosts
	needsGuests     bool          // its files would be lost without them
	ofOtherSide     int           // hosts that stand in for those of another side
	exposedTo       group.HostNum // a host whose invitation has over n−k seats, if the guests' count as its own
}

// crowd is the seats of one group that are on one machine, or in one region.
type crowd struct {
	seats int
	host  group.HostNum // that has one of them
}

// worse returns the larger crowd. Ties go by host, so that the order of a search does not show.
func (c crowd) worse(other crowd) crowd {
	if other.seats > c.seats || other.seats == c.seats && other.host < c.host {
		return other
	}
	return c
}

// placementTotals sums up the misplaced groups that have files.
type placementTotals struct {
	machines, regions crowding
	standIns          standInCounts
}

// countMisplaced brings the misplaced groups up to date, and sums them up.
func (s *Service) countMisplaced(v *view.View) (sum placementTotals) {
	m := &s.misplaced
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, rec := range m.outdated(s.Catalog, newPlacementRules(v)) {
		delete(m.found, rec.ID)
		if wrong := m.rules.check(v, rec); wrong != (misplacement{rec: rec}) {
			m.found[rec.ID] = wrong
		}
	}
	for _, wrong := range m.found {
		if s.ContentsOf(wrong.rec).Files > 0 { // An open group gains files without a new record.
			sum.machines.add(wrong.machine, wrong.rec.Code)
			sum.regions.add(wrong.region, wrong.rec.Code)
			sum.standIns.add(wrong)
		}
	}
	return sum
}

// outdated takes in new rules, and returns the groups that must be checked again. Of two records of a group, the newer comes last.
func (m *misplacedGroups) outdated(c *catalog.Catalog, rules placementRules) (records []*group.Record) {
	old := m.rules
	if m.rules = rules; !rules.sameLimits(old) {
		m.cursor = catalog.Cursor{}
	}
	written, all := c.ChangedGroups(&m.cursor)
	if all {
		m.found = map[group.ID]misplacement{}
		return written
	}
	changed, left := rules.hostsChangedSince(old)
	if len(m.found) > 0 { // A host that leaves adds to no crowd, so a storm does not have most groups checked.
		records = slices.DeleteFunc(c.GroupsWith(left), func(rec *group.Record) bool {
			return m.found[rec.ID].rec == nil
		})
	}
	return slices.Concat(written, records, c.GroupsWith(changed))
}
