package judge

// Share is a part of the bytes on all shelves, in millionths.
type Share int64

// Percent is a hundredth of the bytes.
const Percent Share = 10_000

// ShareOf returns part's share of whole.
func ShareOf(part, whole int64) Share {
	return Share(float64(100*Percent) * float64(part) / float64(max(whole, part, 1)))
}

// Fraction returns the share as a number from zero to one.
func (s Share) Fraction() float64 { return float64(s) / float64(100*Percent) }

// MaxBanned is the share whose hosts may be banned in a day without the admin. Bans
// can all fall in one minute, and this is the largest sudden loss that the swarm is
// sized to heal within the deadline. Far fewer hosts than that are expected to lie,
// so a fault in the keepers, or in a release of the hosts, is then as likely.
const MaxBanned = 5 * Percent

// Bans is a tally of the bans that bear on the next one.
type Bans struct {
	Recent  Share // what the hosts that were banned within a day held at the time
	Waiting int   // hosts whose ban waits for the admin

	SentAway SentAway // bears on dismissals, which are paused in their own way
}

// Paused reports whether the next ban must wait for the admin. Once any ban is waiting, time
// alone does not end the pause, or a lasting fault would ban more hosts each day.
func (b Bans) Paused() bool { return b.Recent >= MaxBanned || b.Waiting > 0 }
