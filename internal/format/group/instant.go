package group

import "time"

// An Instant is a reading of the catalog's clock, in milliseconds. It is no date: that clock counts only
// time that a keeper has watched pass, and goes back with the catalog if that is restored or lost.
//
// So the difference between a reading and any earlier one, even of a catalog that has since been lost,
// never overstates the time between them by more than one step of the clock. It may be negative.
// Zero stands for no reading, and lies long before all.
type Instant int64

// FirstInstant is where the clock of each new catalog begins. It leaves three years for what was old by then, and lies
// before 1974, so a date that is taken for a reading is in the future, and makes nothing look old.
const FirstInstant Instant = 1e11

// Add returns the reading that comes some watched time later.
func (i Instant) Add(d time.Duration) Instant { return i + Instant(d.Milliseconds()) }

// Sub returns the time that keepers have watched since an earlier reading. Like [time.Time.Sub], it does not overflow.
func (i Instant) Sub(earlier Instant) time.Duration {
	return time.UnixMilli(int64(i)).Sub(time.UnixMilli(int64(earlier)))
}
