package plan

import (
	"math"

	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
)

// A swarm is stood for by hosts of so many links, each at so many ages.
const (
	links = 11
	ages  = 100
	// average is their link and their shelves, in units that make rounding harmless.
	average = 1 << 20
)

// helpers returns the hosts once the first have been replaced, in the units of [average]. Newcomers hold little, and so have little to send.
// With them comes the share of all links that can help in a storm.
//
// A standby takes its seat back however full its host is, so those seats are dealt as they are in a crowd, and then partly [levelled].
func (n Network) helpers(groups int64) (hosts []forecast.Helper, usable float64) {
	hosts = n.agedIn(min(1, float64(groups)*float64(n.Code.N)/float64(n.Hosts)/float64(n.Hosts)))
	usable = min(mostUsable, n.usableOf(hosts))
	if perDay, _ := n.outageRate(); perDay > 0 {
		drawn, crowd := 1-(1-levelled)*(1-n.rebuilds()/(n.Churn+perDay)), n.agedIn(1)
		usable = drawn*usable + (1-drawn)*n.usableOf(crowd)
		for i, h := range crowd {
			hosts[i].Shelves = int(drawn*float64(hosts[i].Shelves) + (1-drawn)*float64(h.Shelves))
		}
	}
	return hosts, usable
}

func (n Network) usableOf(hosts []forecast.Helper) float64 {
	return float64(forecast.Uploads(n.Code, hosts)) / float64(len(hosts)*average)
}

// levelled is the share of that unevenness which keepers undo in the calm. It is fitted to what they admit in `drill model`.
const levelled = 0.75

// mostUsable is what large swarms reached before hosts were filled level. This arithmetic now gives 0.96, but it knows nothing of
// hosts that are too busy to take a shelf, and no real swarm has shown the gain. See journal/hosts-filled-level.md.
const mostUsable = 0.86

// agedIn returns the hosts of a [deal.crowd]. The rate of churn does not come into it. Twice as much makes hosts half as old,
// but also deals them twice the shelves a day. It sets only how soon this is so.
func (n Network) agedIn(crowd float64) []forecast.Helper {
	d := deal{ups: n.links(), crowd: crowd}
	all := int64(len(d.ups)) * ages * average
	// There are just enough draws for the hosts to hold all the shelves.
	few, many := 0.25, 1e9
	for range 17 {
		if d.draws = math.Sqrt(few * many); shelvesOf(d.aged()) < all {
			few = d.draws
		} else {
			many = d.draws
		}
	}
	return d.aged()
}

// links returns rates that are evenly spaced in doublings, from slow to fast.
func (n Network) links() []int64 {
	if n.Spread == 0 {
		return []int64{average}
	}
	var rates [links]float64
	var total float64
	for i := range rates {
		rates[i] = math.Exp2(n.Spread * (float64(2*i+1)/links - 1))
		total += rates[i]
	}
	ups := make([]int64, links)
	for i, rate := range rates {
		ups[i] = int64(rate / total * links * average)
	}
	return ups
}

// deal is how the shelves of a host that has left are dealt out among the rest.
type deal struct {
	ups   []int64
	crowd float64 // its shelves, for each host that could take one
	draws float64 // for each of its shelves, if every host had a weight of one
}

// gain returns the shelves that a host is dealt in a mean stay, as a share of the
// average host's. It takes one at a time, so a second draw of it in one deal is
// in vain. In a crowd, then, all hosts fill alike whatever their weights.
func (d deal) gain(weight float64) float64 {
	return -math.Expm1(-d.draws*d.crowd*weight) / d.crowd
}

// aged follows a host of each link through its life, and returns it as it was at
// each age. Its disk never fills, which is the worse case.
func (d deal) aged() (hosts []forecast.Helper) {
	const step = 1.0 / 64 // of a mean stay
	means := make([]placement.Means, len(d.ups))
	for i, up := range d.ups {
		means[i] = placement.Means{Free: 1, Up: up, Shelves: average}
	}
	typical := placement.Typical(means)
	for _, m := range means {
		m.Shelves = 0
		age := 0.0
		for i := range ages {
			// Hosts leave whatever their age, so the share that is older falls exponentially.
			for next := -math.Log(1 - (float64(i)+0.5)/ages); age < next; age = min(age+step, next) {
				m.Shelves += int(min(step, next-age) * average * d.gain(placement.Weigh(m, typical)))
			}
			hosts = append(hosts, forecast.Helper{Up: m.Up, Shelves: m.Shelves, Weight: placement.Weigh(m, typical)})
		}
	}
	return hosts
}

func shelvesOf(hosts []forecast.Helper) (total int64) {
	for _, h := range hosts {
		total += int64(h.Shelves)
	}
	return total
}
