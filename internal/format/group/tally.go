package group

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Tally names the hosts that hold the swarm's seats. Keepers sign it and hosts save it,
// so that a catalog that is lost knows whom it must hear before it may deny a file.
// Nothing that a host shows, and nothing that is done during that wait, changes whom.
type Tally struct {
	Signed Mark `cbor:"1,keyasint"`
	// Complete is the last moment at which the catalog knew of every file.
	Complete Mark `cbor:"2,keyasint"`
	// MostSeats is the most that this catalog, or any that it came from, had counted by then.
	MostSeats int64   `cbor:"3,keyasint"`
	Holders   Holders `cbor:"4,keyasint"` // at Complete
	// Later has the hosts that have held seats since, while the catalog was waiting. Files
	// are stored then too, and a second loss must not deny them.
	Later Holders `cbor:"5,keyasint"`
	// Witnesses are those of the catalog that signed. One that takes its place begins with the same.
	Witnesses Holders `cbor:"6,keyasint,omitempty"`
	// BehindMS is when the catalog that signed last found that it had gone back, in Unix time.
	BehindMS int64 `cbor:"7,keyasint,omitempty"`
	// Clock is the catalog's at Complete. With it, a catalog that is lost can work out its hosts' ages from their labels.
	Clock Instant `cbor:"8,keyasint,omitempty"`
	// Invitations is how many have had hosts, under a set that is silent on sides. It is zero if that is not known.
	Invitations int `cbor:"9,keyasint,omitempty"`
}

// Purpose implements [identity.Statement].
func (Tally) Purpose() string { return "holdfast tally v1" }

// MaxSize implements [identity.BoundedStatement]. It has room for two full lists of
// holders and one of witnesses, and leaves some in an answer to a ping.
func (Tally) MaxSize() int { return 48 << 10 }

// Validate implements [identity.CheckedStatement]. A keeper signs the holders again during a
// wait, beside a list of its own, and more of them would make that tally too long to open.
func (t Tally) Validate() error {
	if len(t.Witnesses) > MaxWitnesses {
		return fmt.Errorf("a tally lists at most %d witnesses", MaxWitnesses)
	}
	for _, list := range []Holders{t.Holders, t.Later, t.Witnesses} {
		if len(list) > MaxHolders || slices.ContainsFunc(list, func(h Holder) bool { return h.Seats <= 0 }) {
			return fmt.Errorf("a tally lists at most %d hosts, and only those with seats", MaxHolders)
		}
	}
	return nil
}

// Compare orders tallies from the older to the newer. Seats come first, since a catalog that
// has heard only hosts with old tallies signs later marks, and yet knows of fewer groups.
func (t Tally) Compare(other Tally) int {
	return cmp.Or(cmp.Compare(t.MostSeats, other.MostSeats), t.Complete.Compare(other.Complete), t.Signed.Compare(other.Signed))
}

// IsZero reports whether there is no tally, as opposed to one that names no host.
func (t Tally) IsZero() bool { return t.Complete == Mark{} }

// MaxWitnesses keeps their list to 5 KiB.
const MaxWitnesses = 127

// Holder is a host, and the seats that it stands for.
type Holder struct {
	_     struct{} `cbor:",toarray"`
	Host  identity.ID
	Seats int64
}

// Hosts returns each host that the tally names, once.
func (t Tally) Hosts() (hosts []identity.ID) {
	for _, h := range t.Holders {
		hosts = append(hosts, h.Host)
	}
	for _, h := range t.Later {
		if !t.Holders.Has(h.Host) {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

// Holders has at most [MaxHolders] hosts, in the order of their IDs.
type Holders []Holder

// Has reports whether a host is listed.
func (list Holders) Has(host identity.ID) bool {
	return slices.ContainsFunc(list, func(h Holder) bool { return h.Host == host })
}

// Moved returns the share of seats that two lists give to different hosts, from 0 to 1.
func (list Holders) Moved(other Holders) float64 {
	var all, moved float64
	gains := map[identity.ID]float64{}
	for _, h := range list {
		gains[h.Host], all = float64(h.Seats), all+float64(h.Seats)
	}
	for _, h := range other {
		gains[h.Host], all = gains[h.Host]-float64(h.Seats), all+float64(h.Seats)
	}
	for _, gain := range gains {
		moved += math.Abs(gain)
	}
	return moved / max(all, 1)
}

// MaxHolders keeps a list to 20 KiB. If hosts with 85% of the seats have been heard, the
// chance that they have nine tenths of so many draws is about 1 in 2,000.
const MaxHolders = 512

// DrawHolders lists hosts with their seats. If they are too many it draws [MaxHolders] of
// the seats, and each host stands for as many as were drawn of its own.
func DrawHolders(seats map[identity.ID]int64) (drawn Holders) {
	byID := func(a, b identity.ID) int { return bytes.Compare(a[:], b[:]) }
	hosts := slices.DeleteFunc(slices.SortedFunc(maps.Keys(seats), byID), func(host identity.ID) bool { return seats[host] <= 0 })
	step := int64(1)
	if len(hosts) > MaxHolders {
		var total int64
		for _, host := range hosts {
			total += seats[host]
		}
		step = max(1, (total+MaxHolders-1)/MaxHolders)
		// Every step-th seat is drawn, so nobody may choose where its keys lie.
		rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	}
	passed := rand.Int64N(step)
	for _, host := range hosts {
		if passed += seats[host]; passed >= step {
			drawn = append(drawn, Holder{Host: host, Seats: passed - passed%step})
			passed %= step
		}
	}
	slices.SortFunc(drawn, func(a, b Holder) int { return byID(a.Host, b.Host) })
	return drawn
}
