// Package outages says how often volunteers' hosts go away, and for how long. It does no I/O,
// so `holdfast plan`, the model, the simulator and a swarm of processes can all be given the same outages.
package outages

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
)

// A Kind is a way of being away.
type Kind uint8

// The kinds.
const (
	Departure Kind = iota // for good; an empty host takes its place
	Reboot                // ten minutes
	LineDown              // an hour
	Sleep                 // eight hours, for the same hosts at the same time each day
	kinds
)

func (k Kind) String() string { return [...]string{"departure", "reboot", "line down", "sleep"}[k] }

// Length returns how long a host is away. Minutes scale with the deadline, which is thirty of them. A departure has no length.
func (k Kind) Length(d settings.Deadline) time.Duration {
	return [...]time.Duration{0, 10, 60, 480}[k] * time.Duration(d) / 30
}

// A Mix has, for each kind, the share of the hosts that it strikes in a day.
type Mix [kinds]float64

// The rates are guesses, and milder than published traces of peer-to-peer networks.
var mixes = map[string]Mix{
	"none":     {Departure: 0.1},
	"servers":  {Departure: 0.1, Reboot: 0.06, LineDown: 0.03, Sleep: 0.01},
	"home":     {Departure: 0.1, Reboot: 0.3, LineDown: 0.15, Sleep: 0.2},
	"desktops": {Departure: 0.1, Reboot: 0.6, LineDown: 0.4, Sleep: 0.5},
}

// Names lists the mixes, for people.
func Names() string { return strings.Join(slices.Sorted(maps.Keys(mixes)), ", ") }

// Named returns one of the mixes that [Names] lists.
func Named(name string) (Mix, error) {
	mix, ok := mixes[name]
	if !ok {
		return mix, fmt.Errorf("no mix of outages is called %q: choose one of %s", name, Names())
	}
	return mix, nil
}

// An Event is one host's going away.
type Event struct {
	At   time.Duration // from the start
	Kind Kind
	// Host is a place in the swarm, counting from zero. When its host departs, the new one takes that place.
	// It may be away already, and then nothing happens.
	Host int
}

// Schedule returns the events of a swarm over some time, in order. Those of a kind are evenly spaced, but for
// a random part of the gap, so that a short run has its fair share. Sleepers live in all time zones.
func (m Mix) Schedule(rng *rand.Rand, hosts int, d settings.Deadline, length time.Duration) (events []Event) {
	within := func(nth int, perDay float64) time.Duration {
		return time.Duration((float64(nth) + rng.Float64()) * float64(d.Day()) / perDay)
	}
	for kind := range Sleep {
		for i := 0; m[kind] > 0; i++ {
			at := within(i, m[kind]*float64(hosts))
			if at >= length {
				break
			}
			events = append(events, Event{at, kind, rng.IntN(hosts)})
		}
	}
	sleepers := rng.Perm(hosts)[:int(math.Round(m[Sleep]*float64(hosts)))]
	for i, host := range sleepers {
		for at := within(i, float64(len(sleepers))); at < length; at += d.Day() {
			events = append(events, Event{at, Sleep, host})
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return events
}
