package traffic

import "time"

// Month is a host's traffic in one calendar month, by UTC.
type Month struct {
	Since time.Time `json:"since" cbor:"1,keyasint"` // the month's start, or the host's if that was later
	Up    int64     `json:"up" cbor:"2,keyasint"`
	Down  int64     `json:"down" cbor:"3,keyasint"`

	Left leftMonth `json:"-" cbor:"4,keyasint,omitzero"`
}

// leftMonth is the month that the clock showed before. The clock may be wrong now, and return to it.
// Up and Down are then added to the count.
type leftMonth struct {
	Since time.Time `cbor:"1,keyasint"`
	Up    int64     `cbor:"2,keyasint"`
	Down  int64     `cbor:"3,keyasint"`
}

// Plus adds some traffic, to a new month if now is in another.
func (m Month) Plus(now time.Time, up, down int64) Month {
	if start := startOfMonth(now); m.Since.IsZero() {
		m = Month{Since: now.UTC().Truncate(time.Second)}
	} else if !start.Equal(startOfMonth(m.Since)) {
		m = m.turnTo(start)
	}
	m.Up, m.Down = m.Up+up, m.Down+down
	return m
}

// turnTo begins the count anew only if a month can have ended.
func (m Month) turnTo(start time.Time) Month {
	next := Month{Since: start}
	if start.Equal(startOfMonth(m.Left.Since)) {
		next = Month{Since: m.Left.Since, Up: m.Left.Up + m.Up, Down: m.Left.Down + m.Down}
	} else if start.Before(m.Since) {
		next.Up, next.Down = m.Up, m.Down
	}
	next.Left = leftMonth{m.Since, m.Up - next.Up, m.Down - next.Down}
	return next
}

func startOfMonth(t time.Time) time.Time {
	year, month, _ := t.UTC().Date()
	return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
}

const (
	longestMonth = 31 * 24 * time.Hour
	// A tenth of the hosts leave each day, so each byte is rebuilt about three times a month.
	rebuildsAMonth = 3.1
	// othersAMonth is what a host sends for each byte that it holds, besides repair: 1.25 for proofs, by
	// `holdfast plan` at the target, and a guess for readers and for packets' headers.
	othersAMonth, proofsAMonth = 2, 1.25
	// slotAMonth is what proofs take for a slot of any size: 2,800 bytes in each default period of 20 minutes.
	slotAMonth = 2800 * float64(longestMonth/(20*time.Minute))
	// leastObserved keeps a month's first busy hour from being taken for its usual pace.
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
// downloaded once, and then costs uploads for as long as it is held. Both the rest of this month and any
// later one must fit.
func (b Budget) Room(now time.Time, spent Month, held int64) int64 {
	perByte := rebuildsAMonth*b.RepairCost + othersAMonth
	observed := float64(spent.Up) * float64(longestMonth) / float64(max(now.Sub(spent.Since), leastObserved))
	smallSlots := max(0, slotAMonth*float64(b.Slots)-proofsAMonth*float64(held))
	monthly := max(perByte*float64(held)+smallSlots, observed)
	left := float64(startOfMonth(now).AddDate(0, 1, 0).Sub(now)) / float64(longestMonth)

	thisMonth := (float64(b.Bytes-spent.Up-spent.Down) - left*monthly) / (1 + left*perByte)
	laterMonths := (float64(b.Bytes) - monthly) / perByte
	return int64(max(0, min(thisMonth, laterMonths)))
}
