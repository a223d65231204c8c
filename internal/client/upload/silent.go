package upload

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// A [stallWatch] must be patient, since a slow host and a silent one look alike to a sender. A ping tells them apart
// in under a second. This is done only while slots are being sent: hosts keep what they have proved, so
// a try that was given up any later would leave a copy.

// maxQuickGiveUps is how many times a store gives up on hosts for their pings. After that it waits
// for them, as there may be no others. Those tries do not count among its [maxTickets].
const maxQuickGiveUps = 3

// pingGap is for how long an answer spares a slow host the next ping.
const pingGap = 300 * time.Millisecond

var errHostSilent = errors.New("it has gone silent")

// noteUnanswered takes the hosts that have proved a file to a keeper, and those of them that failed the client's
// challenge. If one is silent, the store's next offer is not to be given that copy, and the same wait, again.
func (s *store) noteUnanswered(hosts []rpc.Peer, failed map[int]error) {
	for i, host := range hosts {
		if failed[i] != nil && s.core.Pinger.Silent(host.ID) {
			s.bad.note(host.ID, hostMayBeCutOff, noEnd)
		}
	}
}

// HeldUp returns how many files' stores are waiting for a silent host to prove its slot. That can take
// half a minute, in which they use no link, so a caller that limits its stores need not count them.
func (u *Uploader) HeldUp() int { return int(u.heldUp.Load()) }

// countIfHeldUp counts a store among those that are [Uploader.HeldUp], from when one of the last few
// hosts that it awaits is silent until ctx ends.
func (s *store) countIfHeldUp(ctx context.Context, n, files int, awaited func() []rpc.Peer) {
	for pause.For(ctx, pingGap+4*s.core.RPC.Latency().RoundTrip()) {
		hosts := awaited()
		if len(hosts) > mostStragglers(n) {
			continue
		}
		for _, host := range hosts {
			if s.core.Pinger.Ping(host); s.core.Pinger.Silent(host.ID) {
				s.uploader.heldUp.Add(int64(files))
				<-ctx.Done()
				s.uploader.heldUp.Add(-int64(files))
				return
			}
		}
	}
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
