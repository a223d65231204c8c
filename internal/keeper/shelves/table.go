// Package shelves is the table of all the shelves that a group is known to have, seated or not, and the rules by which
// a shelf goes from one state to another. It does no I/O.
//
// A shelf has one row. The catalog stores the rows of the spares, under one key for each group, so a move is one write
// however many spares its hosts have. The other rows follow from the group's record, from what hosts say of unlisted
// files, and from the rebuilds that they show: see [Of].
//
//	a drawn host:    Building -> Seated
//	a seat is lost:  Seated -> Away -> Standby     only for absence or slowness (see [StandsBy]), or to level the seats
//	                 Seated -> Stray               for any other reason
//	it is won back:  Standby -> Seated             by a move, with its proof
//
// No state frees a slot. A spare is handed over and goes to its host's trash (package handover), whatever its state
// here, and loses its row once its host no longer shows it.
package shelves

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// State is what a group has a shelf for. The catalog stores the first three values.
type State uint8

// The states.
const (
	Stray   State = iota + 1 // it has no seat, and may be in the trash
	Standby                  // the same, but it is the first choice for its seat's next repair
	Away                     // it will be a standby if its host shows it again; until then it is no source

	Seated
	Backing  // it may have what its seat's holes lack
	Unlisted // it keeps a wanted file that the group's list lacks
	Building // its host has shown an order for it. It may be finished, and waiting out the grace
)

// IsSpare reports whether a shelf with no seat was there when its host was last asked.
func (s State) IsSpare() bool { return s == Stray || s == Standby }

// Row is one shelf.
type Row struct {
	_     struct{} `cbor:",toarray"`
	Index int
	Host  group.HostNum
	State State
}

// Table is some of a group's rows. Tables are shared between goroutines, so a change returns a copy.
type Table []Row

// Of returns a group's seated and backing shelves, and then those of the other rows that name a further shelf that can be read.
func Of(rec *group.Record, others ...Table) Table {
	t := make(Table, 0, len(rec.Seats))
	for i, seat := range rec.Seats {
		t = append(t, Row{Index: i, Host: seat.Host, State: Seated})
		for _, num := range seats.FaultOf(rec, i).ExtraSources {
			t = append(t, Row{Index: i, Host: num, State: Backing})
		}
	}
	for _, rows := range others {
		for _, row := range rows {
			if row.State != Away && t.StateOf(row.Index, row.Host) == 0 {
				t = append(t, row)
			}
		}
	}
	return t
}

func (t Table) find(index int, host group.HostNum) int {
	return slices.IndexFunc(t, func(row Row) bool { return row.Index == index && row.Host == host })
}

// StateOf returns zero for a shelf that has no row.
func (t Table) StateOf(index int, host group.HostNum) State {
	if at := t.find(index, host); at >= 0 {
		return t[at].State
	}
	return 0
}

// With returns the table with a shelf in some state, or without it if that is zero. A row that changes goes last.
func (t Table) With(index int, host group.HostNum, state State) Table {
	if t.StateOf(index, host) == state {
		return t
	}
	t = slices.DeleteFunc(slices.Clone(t), func(row Row) bool { return row.Index == index && row.Host == host })
	if state != 0 {
		t = append(t, Row{Index: index, Host: host, State: state})
	}
	return t
}

// Hosts returns the hosts whose shelves for a seat are in any of some states, the one that changed last first.
func (t Table) Hosts(index int, states ...State) (hosts []group.HostNum) {
	for _, row := range slices.Backward(t) {
		if row.Index == index && slices.Contains(states, row.State) {
			hosts = append(hosts, row.Host)
		}
	}
	return hosts
}
