package upload

import (
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// maxAvoid is how many hosts an offer asks to be spared.
const maxAvoid = 64

// A reason is what a store has against a host.
type reason int

const (
	// hostFailed has the store's offers avoid a host that has failed it.
	hostFailed reason = iota
	// hostInsistedOn has them insist: the host is to be avoided even if the keeper finds it sound.
	hostInsistedOn
	// hostWasSilent is for those that the latest offer avoided as they were silent to the client.
	hostWasSilent

	// hostMayBeCutOff is for the last host that a keeper named although it was asked not to, or that left a
	// challenge unanswered to the end. Only this client may be cut off from it, so offers insist while it is silent.
	hostMayBeCutOff
	// hostSpoiled is for one that failed a challenge for slots that it had just been sent. See [delivery.splitBySuspicion].
	hostSpoiled
	// guestsLied is for [anyGuest], once guests have kept a store from ending with false fingerprints.
	guestsLied
	// relayLostBlocks has a host sent no stripes to relay. That is all that it costs the host, which may not have been at fault.
	relayLostBlocks

	reasonCount
)

// anyGuest stands for all hosts that have no invitation. Keys are free, so their own say nothing.
var anyGuest identity.ID

// reasons says whose rows each reason has, and how many. One more displaces the row that ends first, or else the oldest.
var reasons = [reasonCount]struct {
	shared bool // by all of a client's stores
	most   int
}{
	hostFailed:      {most: maxAvoid},
	hostInsistedOn:  {most: 1},
	hostWasSilent:   {}, // They are only ever replaced together, and the pinger bounds them.
	hostMayBeCutOff: {shared: true, most: 1},
	hostSpoiled:     {shared: true, most: 1024},
	guestsLied:      {shared: true, most: 1},
	relayLostBlocks: {shared: true, most: 256},
}

// badHosts is all that a store remembers against hosts: who, why, and until when. It is safe for concurrent use.
type badHosts struct {
	shared *badHosts // has the rows that outlast the store

	mu   sync.Mutex
	rows [reasonCount][]badHost // the oldest first
}

type badHost struct {
	id    identity.ID
	until time.Time // or [noEnd]
}

// noEnd has a row last until it is displaced or forgotten.
var noEnd time.Time

func (b badHost) hasEnded() bool { return !b.until.IsZero() && !time.Now().Before(b.until) }

// edit gives change the rows of a reason that have not ended, and keeps those that it returns.
func (t *badHosts) edit(why reason, change func([]badHost) []badHost) {
	if reasons[why].shared {
		t = t.shared
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rows[why] = change(slices.DeleteFunc(t.rows[why], badHost.hasEnded))
}

// note adds a row, or gives one that is there a new end. It reports which.
func (t *badHosts) note(host identity.ID, why reason, until time.Time) (known bool) {
	t.edit(why, func(rows []badHost) []badHost {
		i := slices.IndexFunc(rows, func(b badHost) bool { return b.id == host })
		if known = i >= 0; known {
			rows[i].until = until
			return rows
		} else if len(rows) == reasons[why].most {
			first := slices.Index(rows, slices.MinFunc(rows, func(a, b badHost) int { return a.until.Compare(b.until) }))
			rows = slices.Delete(rows, first, first+1)
		}
		return append(rows, badHost{host, until})
	})
	return known
}

// set replaces all the rows of a reason.
func (t *badHosts) set(why reason, hosts []identity.ID) {
	t.edit(why, func([]badHost) (rows []badHost) {
		for _, host := range hosts {
			rows = append(rows, badHost{host, noEnd})
		}
		return rows
	})
}

// list returns the hosts that have a row for a reason, the oldest first.
func (t *badHosts) list(why reason) (hosts []identity.ID) {
	t.edit(why, func(rows []badHost) []badHost {
		for _, b := range rows {
			hosts = append(hosts, b.id)
		}
		return rows
	})
	return hosts
}

func (t *badHosts) has(host identity.ID, why reason) bool { return slices.Contains(t.list(why), host) }

// avoid records that a host has failed the store, and reports whether it was being avoided already.
func (t *badHosts) avoid(host identity.ID) (again bool) {
	if again = t.note(host, hostFailed, noEnd) || t.has(host, hostWasSilent); again {
		t.note(host, hostInsistedOn, noEnd)
		t.note(host, hostMayBeCutOff, noEnd)
	}
	return again
}

// stopAvoiding forgets which hosts have failed the store.
func (t *badHosts) stopAvoiding() {
	t.set(hostFailed, nil)
	t.set(hostInsistedOn, nil)
}

// forOffer returns the hosts that an offer avoids, given those that are silent now. The store's own come last, since a keeper heeds
// only the end of the list. Other operators cannot share the copy that an offer insists on, so it does that for a silence only once it has lasted.
func (t *badHosts) forOffer(silent []identity.ID, hasLasted func(identity.ID) bool) (avoid []identity.ID, insist bool) {
	t.set(hostWasSilent, silent)
	failed := t.list(hostFailed)
	avoid = append(slices.DeleteFunc(slices.Clone(silent), func(id identity.ID) bool { return slices.Contains(failed, id) }), failed...)
	return avoid[max(0, len(avoid)-maxAvoid):], t.list(hostInsistedOn) != nil || slices.ContainsFunc(t.list(hostMayBeCutOff), hasLasted)
}

// afterDeadline returns when the client forgets what hosts have done to a store now.
func (s *store) afterDeadline() time.Time {
	return time.Now().Add(time.Duration(s.core.Trust().Set().Deadline))
}
