package recovery

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/belief/belieftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/keepertest"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// The hosts of a story, and the generations of its catalog.
const (
	holder, stray group.HostNum = 1, 2

	older, lost, own, copied uint64 = 1, 2, 3, 4
)

// story begins with a catalog that has gone back, and is scanning. Its record gives seat 0 to
// the holder, whose assignment is of order 3. The stray's, of order 9, has been forgotten.
type story struct {
	rec *group.Record
	Evidence
}

func assigned(generation uint64, order uint32) *seats.Shown {
	label := group.Label{Mark: group.Mark{Generation: generation}, Order: order, Assigned: true}
	return &seats.Shown{Label: label, Sealed: true, Places: keepertest.OneFile}
}

func newStory() *story {
	rec := &group.Record{Code: nodetest.TwoOfFour, Version: 4, Stage: group.Indexed, Contents: keepertest.OneFile.Contents()}
	rec.Seats = []group.Seat{{Host: holder, Since: 3}, {}, {}, {}}
	return &story{rec, Evidence{
		Host: catalog.Host{Num: stray, Standing: api.Good}, Held: api.Holding{Assigned: true},
		Shelf: assigned(lost, 9), Holder: assigned(lost, 3),
		Generation: belief.Of(own, belief.Record{Resumed: lost}), Scanning: true, List: keepertest.OneFile,
	}}
}

// What may be different in a story.
func proved(s *story)         { s.Proved = true }
func afterScan(s *story)      { s.Scanning = false }
func unassigned(s *story)     { s.Shelf.Label.Assigned, s.Held.Assigned = false, false }
func unsealed(s *story)       { s.Shelf.Sealed = false }
func empty(s *story)          { s.Shelf.Places = nil }
func building(s *story)       { s.Building = true }
func banned(s *story)         { s.Host.Standing = api.Banned }
func fenced(s *story)         { seats.Fence(s.rec, 0, 9) }
func byRemovedKey(s *story)   { s.Shelf.SignerRemoved, s.Held.Void = true, true }
func inItsSeat(s *story)      { s.rec.Seats[0].Host = stray }
func inAnotherSeat(s *story)  { s.rec.Seats[1].Host = stray }
func openGroup(s *story)      { s.rec.Stage, s.rec.Contents, s.List = group.Open, group.Contents{}, nil }
func vacant(s *story)         { s.rec.Seats[0], s.Holder = group.Seat{}, nil }
func seatLost(s *story)       { seats.Lose(s.rec, 0, 1) }
func seatHasHole(s *story)    { seats.AddHoles(s.rec, 0, []int64{0}, 1) }
func holderGone(s *story)     { s.HolderGone, s.Holder = true, nil }
func holderSilent(s *story)   { s.Holder = nil }
func holderRemoved(s *story)  { s.Holder.SignerRemoved = true }
func holderUnsigned(s *story) { s.Holder.Label.Assigned = false }

// keepsRival puts another file in the place of the only one that is listed.
func keepsRival(s *story) {
	s.Shelf.Sealed, s.Shelf.Places = false, slices.Clone(s.List)
	s.Shelf.Places[0].Entry.Root[0]++
}

func lacksOneOfTwo(s *story) {
	second := s.List[0]
	second.Offset = second.End()
	s.List = group.List{s.List[0], second}
}

func aboveCopy(s *story) {
	s.Generation.Number = copied + 1
	belieftest.Edit(&s.Generation, func(r *belief.Record) { r.Past = []group.Mark{{Generation: own}} })
}

func restarted(s *story) {
	g := &s.Generation
	belieftest.Edit(g, func(r *belief.Record) { r.Resumed, r.Past = g.Number, append(r.Past, group.Mark{Generation: g.Number}) })
	g.Number++
}

func strayHas(generation uint64, order uint32) func(*story) {
	return func(s *story) { s.Shelf = assigned(generation, order) }
}

func holderHas(generation uint64, order uint32) func(*story) {
	return func(s *story) { s.Holder = assigned(generation, order) }
}

func TestReconcile(t *testing.T) {
	type given []func(*story)
	type sources []group.HostNum // of the seat, its holder first
	stays, both, moves := sources{holder}, sources{holder, stray}, sources{stray}
	for name, c := range map[string]struct {
		given   given
		sources sources
		action  Action
	}{
		"a forgotten move is a source until it has passed a proof": {nil, both, Prove},
		"and then has the seat":                          {given{proved}, moves, Nothing},
		"though it missed its seal":                      {given{unsealed, proved}, moves, Nothing},
		"though it is being repaired in place":           {given{building, proved}, moves, Nothing},
		"though the holder does not answer":              {given{holderSilent, proved}, moves, Nothing},
		"the shelf that it replaced does not":            {given{strayHas(lost, 1), proved}, stays, Wait},
		"nor one that is below the holder's own shelf":   {given{holderHas(lost, 12), proved}, stays, Wait},
		"nor a move that the catalog remembers":          {given{strayHas(own, 9), proved}, stays, Wait},
		"a later generation outranks a higher order":     {given{strayHas(lost, 1), holderHas(older, 20), proved}, moves, Nothing},
		"and a higher order does not outrank it":         {given{strayHas(older, 20), proved}, stays, Wait},
		"an open group has no list to prove":             {given{openGroup, unsealed}, moves, Nothing},
		"a shelf that never took its uploads stays out":  {given{openGroup, strayHas(lost, 0), unsealed, empty}, stays, Wait},
		"a vacant seat needs only a sample":              {given{vacant, afterScan}, moves, Nothing},
		"and not all of the listed files":                {given{vacant, afterScan, lacksOneOfTwo}, moves, Nothing},
		"nor any of them":                                {given{vacant, afterScan, unsealed, empty}, moves, Nothing},
		"unless another file is in their place":          {given{vacant, afterScan, keepsRival}, sources{group.Vacant, stray}, Wait},
		"a host has one seat in a group":                 {given{vacant, inAnotherSeat}, sources{group.Vacant, stray}, Wait},
		"a shelf rebuilt inside the grace takes no seat": {given{unassigned, proved}, stays, Wait},
		"not even a vacant one, but is a source for it":  {given{unassigned, vacant, proved}, sources{group.Vacant, stray}, Wait},
		"and for a holder that has gone":                 {given{unassigned, unsealed, holderGone, afterScan}, both, Wait},
		"unless it has no slot":                          {given{unassigned, unsealed, empty, holderGone, afterScan}, stays, HandOver},
		"a shelf that is being built is left alone":      {given{unassigned, building, afterScan}, stays, Wait},

		"after the scan a whole holder stays":              {given{afterScan, proved}, stays, AssignHolder},
		"and with its new assignment is the successor":     {given{afterScan, holderHas(own, 10), fenced, proved}, stays, HandOver},
		"and so does a silent one":                         {given{afterScan, holderSilent, proved}, stays, HandOver},
		"one with a hole gains a source":                   {given{afterScan, seatHasHole, proved}, both, Wait},
		"a lost seat goes to a latecomer":                  {given{afterScan, seatLost, proved}, moves, Nothing},
		"and so does that of a holder that has gone":       {given{afterScan, holderGone, proved}, moves, Nothing},
		"but only on a proof":                              {given{afterScan, seatLost}, both, Prove},
		"and a shelf that may be dropped is only a source": {given{afterScan, fenced, seatLost, proved}, both, Wait},

		"a holder that has yet to get its assignment keeps the seat": {given{holderHas(lost, 8), holderUnsigned, fenced, proved}, stays, Wait},
		"and gets it after the scan":                                 {given{inItsSeat, unassigned, afterScan}, moves, Assign},
		"but not before":                                             {given{inItsSeat, unassigned}, moves, Wait},
		"a holder that has it needs nothing":                         {given{inItsSeat, afterScan}, moves, Nothing},

		"a copy of the keepers cannot undo what this catalog has assigned":    {given{strayHas(copied, 9), holderHas(own, 3), proved}, stays, AssignHolder},
		"whose holder is assigned anew once a generation is above the copy's": {given{strayHas(copied, 9), holderHas(own, 10), fenced, aboveCopy}, stays, AssignHolder},
		"so that it keeps the seat after a restart too":                       {given{strayHas(copied, 9), holderHas(copied+1, 4), aboveCopy, restarted, proved}, stays, Wait},
		"a copy's assignment is otherwise like lost history":                  {given{strayHas(copied, 9), proved}, moves, Nothing},

		"a removed key's assignment fills a vacant seat, and is signed again": {given{byRemovedKey, vacant, afterScan}, moves, Assign},
		"it is below a current keeper's":                                      {given{byRemovedKey, proved}, stays, Wait},
		"however low that is":                                                 {given{strayHas(older, 0), holderRemoved, proved}, moves, Nothing},
		"and displaces no holder that is only unheard":                        {given{byRemovedKey, holderSilent, proved}, stays, Wait},
		"two of them are compared as usual":                                   {given{byRemovedKey, holderRemoved, proved}, moves, Wait},
		"after the scan it does not take a lost seat":                         {given{byRemovedKey, afterScan, seatLost, proved}, both, Wait},

		"a banned host takes no seat from a silent one": {given{banned, holderSilent, proved}, stays, Wait},
		"nor a vacant seat, but is a source for it":     {given{banned, vacant}, sources{group.Vacant, stray}, Wait},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory()
			for _, change := range c.given {
				change(s)
			}
			before := s.rec.Clone()
			rec, action := Reconcile(s.rec, s.Evidence)
			if got := seats.Holders(rec, 0); !slices.Equal(got, c.sources) || action != c.action {
				t.Errorf("sources %v and action %d, want %v and %d", got, action, c.sources, c.action)
			}
			if !reflect.DeepEqual(s.rec, before) {
				t.Error("the record that was passed in has changed")
			}
		})
	}
}

func TestALostCatalogFindsTheHighestAssignmentInAnyOrder(t *testing.T) {
	shelves := []*seats.Shown{1: assigned(older, 0), assigned(older, 20), assigned(lost, 5), assigned(lost, 7), assigned(lost, 8)}
	shelves[5].Label.Assigned = false // a move that was called off
	var show func(rec *group.Record, order, rest []group.HostNum)
	show = func(rec *group.Record, order, rest []group.HostNum) {
		if len(rest) == 0 && rec.Seats[0].Host != 4 {
			t.Errorf("in the order %v, host %d has the seat", order, rec.Seats[0].Host)
		}
		for i, host := range rest {
			s := newStory()
			s.Host.Num, s.Shelf, s.Holder, s.Proved = host, shelves[host], shelves[rec.Seats[0].Host], true
			next, _ := Reconcile(rec, s.Evidence)
			show(next, append(slices.Clone(order), host), slices.Delete(slices.Clone(rest), i, i+1))
		}
	}
	s := newStory()
	vacant(s)
	show(s.rec, nil, []group.HostNum{1, 2, 3, 4, 5})
}

// Or the record's version would soon wrap, and every later order would be fenced.
func TestARemovedKeysOrderDoesNotRaiseTheRecordsVersion(t *testing.T) {
	s := newStory()
	s.Shelf = assigned(lost, math.MaxUint32-1)
	vacant(s)
	byRemovedKey(s)
	if rec, _ := Reconcile(s.rec, s.Evidence); rec.Seats[0] != (group.Seat{Host: stray}) || rec.Version != s.rec.Version {
		t.Errorf("the seat is %+v, at version %d", rec.Seats[0], rec.Version)
	}
}

func TestAStrayThatWasOverruledDoesNotWinOnceTheHolderIsSilent(t *testing.T) {
	s := newStory()
	s.Shelf, s.Holder, s.Proved = assigned(copied, 9), assigned(own, 3), true
	rec, _ := Reconcile(s.rec, s.Evidence)
	holderSilent(s)
	if rec, _ = Reconcile(rec, s.Evidence); rec.Seats[0].Host != holder {
		t.Errorf("the seat is %+v", rec.Seats[0])
	}
}

// The catalog has gone back to when the stray's host had another seat, whose shelf it has since handed over.
func TestAScanGivesAHostTheSeatThatItHasMovedTo(t *testing.T) {
	s := newStory()
	inAnotherSeat(s)
	proved(s)
	if rec, _ := Reconcile(s.rec, s.Evidence); rec.Seats[0].Host != stray || rec.Seats[1].Host != group.Vacant || !seats.IsSource(rec, 1, stray) {
		t.Errorf("the seats are %+v", rec.Seats)
	}
	s.rec.Seats[1].Since = s.Shelf.Label.Order + 1
	if rec, _ := Reconcile(s.rec, s.Evidence); rec.Seats[1].Host != stray {
		t.Error("the host has gone back to a seat that it had before")
	}
}
