package upload

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// A [stallWatch] must be patient, since a slow host and a silent one look alike to a sender. A ping tells them apart
// in under a second. Hosts keep what they have proved, so a try that is given up after the upload leaves
// a copy. The store then waits a little longer: see [api.ProofPatience].

// maxQuickGiveUps is how many times a store gives up on hosts for their pings. After that it waits
// for them, as there may be no others. Those tries do not count among its [maxTickets].
const maxQuickGiveUps = 3

// maxSpareCopies is how many copies a store leaves before it waits for the proofs of hosts that are silent.
const maxSpareCopies = 2

// isPatient reports whether the store has given up too often to do so again for a host's silence.
func (s *store) isPatient() bool {
	return s.quickGiveUps >= maxQuickGiveUps || s.copiesLeft >= maxSpareCopies
}

// pingGap is for how long an answer spares a slow host the next ping.
const pingGap = 300 * time.Millisecond

var (
	errHostSilent = errors.New("it has gone silent")
	// errProofSilent is not [errHostSilent], since a try that ends so has left a copy.
	errProofSilent = errors.New("it went silent")
)

// noteUnanswered takes the hosts that have proved a file to a keeper, and those of them that failed the client's
// challenge. If one is silent, the store's next offer is not to be given that copy, and the same wait, again.
func (s *store) noteUnanswered(hosts []rpc.Peer, failed map[int]error) {
	for i, host := range hosts {
		if failed[i] != nil && s.core.Pinger.Silent(host.ID) {
			s.bad.note(host.ID, hostMayBeCutOff, noEnd)
		}
	}
}

// HeldUp returns how many files' stores are waiting for a silent host to prove its slot. They use
// no link meanwhile, so a caller that limits its stores need not count them.
func (u *Uploader) HeldUp() int { return int(u.heldUp.Load()) }

// watchProofs returns once ctx has ended, or, unless the patience is zero, once a round of challenges has waited that long for silent hosts alone.
func (u *Uploader) watchProofs(ctx context.Context, round *api.Round, files int, patience time.Duration) {
	if !round.AwaitSilence(ctx, 0) {
		return
	}
	u.heldUp.Add(int64(files))
	defer u.heldUp.Add(-int64(files))
	if patience == 0 || !round.AwaitSilence(ctx, patience) {
		<-ctx.Done()
	}
}

// patienceFor returns the patience for [Uploader.watchProofs].
func (s *store) patienceFor(c api.Copy, slotsSentAgain int) time.Duration {
	if s.isPatient() {
		return 0
	}
	return api.ProofPatience(c.Places, slotsSentAgain)
}

// silentSlots pings the hosts that hold up an attempt, and returns the indexes of those to give up on.
func (v *attempt) silentSlots() (silent []int) {
	pinger, tracker := v.core.Pinger, v.core.RPC.Latency()
	stragglers, other := v.watch.stragglers()
	if v.quickGiveUps >= maxQuickGiveUps && !v.gaveUp || stragglers == nil {
		v.pingedAt = time.Time{}
		return nil
	}
	for _, i := range stragglers {
		host := v.offer.Hosts[i]
		if v.offer.Alone && v.bad.has(host.ID, hostFailed) {
			continue // This is its second chance, and insisting makes a copy that no other operator shares.
		} else if !pinger.Silent(host.ID) && !v.watch.stoodStill(i, tracker.RoundTrip()) {
			continue
		}
		if v.pingedAt.IsZero() { // Unless another host answers, it may be our own link that is silent.
			v.pingedAt = time.Now().Add(-1)
			pinger.Ping(v.offer.Hosts[other])
		}
		if !tracker.AnsweredSince(host.ID, time.Now().Add(-pingGap)) {
			pinger.Ping(host)
		}
		if pinger.Silent(host.ID) && tracker.Overtaken(v.pingedAt) {
			silent = append(silent, i)
		}
	}
	if silent != nil && !v.gaveUp {
		v.gaveUp = true
		v.quickGiveUps++
	}
	return silent
}
