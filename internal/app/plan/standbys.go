package plan

import (
	"time"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// outageKinds are those from which a host comes back. Each outlasts the grace, and so costs it its seats.
var outageKinds = []outages.Kind{outages.Reboot, outages.LineDown, outages.Sleep}

// trashDays of outages is the trash for which a host needs room, or standbys give way before they are used.
// With homes' outages that makes three times its shelves: see journal/outages-in-the-model.md.
const trashDays = 3

// outageRate returns how many outages a host has in a day, and the share of the time for which it is away.
func (n Network) outageRate() (perDay, away float64) {
	for _, kind := range outageKinds {
		perDay += n.Outages[kind]
		away += n.Outages[kind] * float64(kind.Length(settings.DefaultDeadline)) / float64(24*time.Hour)
	}
	return perDay, away
}

// rebuilds returns how often a seat's shelf is sent to a new host in a day, if hosts have room for their standbys.
//
// It follows the number of a seat's standbys. That rises when the holder has an outage while none is up, and
// falls when one leaves, or takes over from a holder that has left. A shelf is sent whenever none is up.
func (n Network) rebuilds() float64 {
	perDay, away := n.outageRate()
	if perDay == 0 {
		return n.Churn
	}
	const expiry = 1.0 / 7 / 8 // a day. Few standbys wait out the trash's week, and without churn nothing else would end one.
	odds, noneUp := 1.0, 1.0   // of this many standbys, beside those of none
	var total, sent float64
	for standbys := 1.0; standbys <= 8; standbys++ {
		total, sent = total+odds, sent+odds*noneUp
		odds *= perDay * noneUp / (n.Churn*(1-noneUp*away) + standbys*(n.Churn+expiry))
		noneUp *= away
	}
	return (perDay + n.Churn) * sent / total
}
