package traffic

import (
	"slices"
	"time"
)

// Month is a host's traffic in the last 31 days for which it ran, and in the day under way. That covers any calendar
// month of a host that stays on. No date decides what is counted, so a wrong clock can neither erase traffic nor add any.
type Month struct {
	Since time.Time `json:"since" cbor:"1,keyasint"` // what the clock showed when the first of those days began; only for display
	Up    int64     `json:"up" cbor:"2,keyasint"`
	Down  int64     `json:"down" cbor:"3,keyasint"`

	// Key 4 had the calendar month that the clock had left.
	Days  []dayOfTraffic `json:"-" cbor:"5,keyasint,omitempty"` // the oldest first; never changed in place
	Today time.Duration  `json:"-" cbor:"6,keyasint,omitempty"` // how much of the last one the host has run
}

type dayOfTraffic struct {
	Began time.Time `cbor:"1,keyasint"`
	Up    int64     `cbor:"2,keyasint"`
	Down  int64     `cbor:"3,keyasint"`
}

// Plus adds the traffic of some running time, which ended when the clock showed now.
func (m Month) Plus(now time.Time, ran time.Duration, up, down int64) Month {
	now = now.UTC().Truncate(time.Second)
	days := slices.Clone(m.Days)
	if len(days) == 0 {
		days = m.spreadOverDays(now)
	}
	for m.Today += ran; m.Today >= day; m.Today -= day {
		days = append(days, dayOfTraffic{Began: now})
	}
	m.Days = days[max(0, len(days)-1-monthDays):]
	today := &m.Days[len(m.Days)-1]
	today.Up, today.Down = today.Up+up, today.Down+down
	m.Since, m.Up, m.Down = m.Days[0].Began, 0, 0
	for _, d := range m.Days {
		m.Up, m.Down = m.Up+d.Up, m.Down+d.Down
	}
	return m
}

// spreadOverDays begins the days. Earlier releases saved only the totals since a date, which it shares out evenly.
func (m Month) spreadOverDays(now time.Time) []dayOfTraffic {
	if m.Since.IsZero() {
		return []dayOfTraffic{{Began: now}}
	}
	n := 1 + min(max(int64(now.Sub(m.Since)/day), 0), monthDays)
	days := make([]dayOfTraffic, n)
	for i := range n {
		days[i] = dayOfTraffic{m.Since.Add(time.Duration(i) * day), (m.Up + i) / n, (m.Down + i) / n}
	}
	return days
}

const (
	day          = 24 * time.Hour
	monthDays    = 31
	longestMonth = monthDays * day
	// A tenth of the hosts leave each day, so each byte is rebuilt about three times a month.
	rebuildsAMonth = 3.1
	// othersAMonth is what a host sends for each byte that it holds, besides repair: 1.25 for proofs, by
	// `holdfast plan` at the target, and a guess for readers and for packets' headers.
	othersAMonth, proofsAMonth = 2, 1.25
	// slotAMonth is what proofs take for a slot of any size: 2,800 bytes in each default period of 20 minutes.
	slotAMonth = 2800 * float64(longestMonth/(20*time.Minute))
	// leastObserved keeps a host's first busy hour from being taken for its usual pace.
	leastObserved = 3 * 24 * time.Hour
)

// Budget is the most traffic, up and down together, that a host's owner wants in a month.
// A host keeps to it only by taking fewer shelves: what it holds, it always serves.
type Budget struct {
	Bytes      int64
	RepairCost float64 // bytes that helpers send for each that is rebuilt, under the dearest code that a shelf may have
	Slots      int64   // that the host holds
}

// Room returns how many more bytes of shelves fit, for a host that holds some already. A new shelf is
// downloaded once, and then costs uploads for as long as it is held. The count must fit now, and
// at the end of each day to come, just before the oldest day leaves it.
func (b Budget) Room(spent Month, held int64) int64 {
	perByte := rebuildsAMonth*b.RepairCost + othersAMonth
	ran := time.Duration(len(spent.Days)-1)*day + spent.Today
	observed := float64(spent.Up) * float64(longestMonth) / float64(max(ran, leastObserved))
	smallSlots := max(0, slotAMonth*float64(b.Slots)-proofsAMonth*float64(held))
	monthly := max(perByte*float64(held)+smallSlots, observed)

	room, counted := float64(b.Bytes), spent.Up+spent.Down
	for ahead := range monthDays + 1 {
		if left := len(spent.Days) - 2 - monthDays + ahead; left >= 0 {
			counted -= spent.Days[left].Up + spent.Days[left].Down
		}
		months := float64(time.Duration(ahead+1)*day-spent.Today) / float64(longestMonth)
		room = min(room, (float64(b.Bytes-counted)-months*monthly)/(1+months*perByte))
	}
	return int64(max(0, room))
}
