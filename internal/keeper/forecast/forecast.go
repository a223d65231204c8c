// Package forecast works out how long a swarm would take to heal a storm, and so whether it may take
// more files. It does no I/O. Keepers and `holdfast plan` both use it, so they agree.
package forecast

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Stored sums some slots, which may be under several codes.
type Stored struct {
	Bytes  int64 // on all shelves together
	Slots  int64
	Files  int64 // a part counts as one
	Shares int64 // bytes that helpers would send to rebuild them all
	Reads  int64 // bytes that helpers would read for that
	// HelperSlots is the slots that helpers would open for that, and HelperBytes is the whole size of those.
	HelperSlots, HelperBytes int64
}

// Plus returns the sums with some more slots of one code, which take so many bytes together.
// The same numbers, negated, take them away again.
func (s Stored) Plus(code erasure.Code, slots, bytes int64) Stored {
	return Stored{
		Bytes: s.Bytes + bytes, Slots: s.Slots + slots, Files: s.Files + slots/int64(max(1, code.N)),
		Shares: s.Shares + int64(float64(bytes)*code.RepairCost()), Reads: s.Reads + int64(float64(bytes)*code.ReadCost()),
		HelperSlots: s.HelperSlots + slots*int64(code.D), HelperBytes: s.HelperBytes + bytes*int64(code.D),
	}
}

// Times returns the sums of some times as many slots, of the same kinds.
func (s Stored) Times(factor float64) Stored {
	for _, sum := range []*int64{&s.Bytes, &s.Slots, &s.Shares, &s.Reads, &s.HelperSlots, &s.HelperBytes} {
		*sum = int64(float64(*sum) * factor)
	}
	return s
}

// Holdings is what a swarm holds, and what its hosts have to heal it with.
type Holdings struct {
	Stored
	Shelves int64   // that have seats
	Hosts   int64   // that hold those
	Links   int64   // bytes a second that all the hosts could pass among them; see [Uploads]
	Disks   int64   // bytes a second that their disks could read for that, likewise
	Helpers Helpers // the same, host by host
	// Outages is the bytes of shelves whose hosts came back within a day to find them replaced. The next day's will take links and disks too.
	Outages int64
}

// MaxOutageShare is the most that [Holdings.Outages] counts for, for each byte held. Hosts give their own counts of their trash, and without
// a limit a few could stop all stores. Standbys cover the rest of homes' outages with no transfer: see journal/outages-in-the-model.md.
const MaxOutageShare = 0.25

// outageRate returns the share of all that is held which is rebuilt each second, to cover outages.
func (h Holdings) outageRate(d settings.Deadline) float64 {
	return min(MaxOutageShare, float64(h.Outages)/float64(max(h.Bytes, 1))) / d.Day().Seconds()
}

const (
	// StormShare of the hosts, lost all at once, is the storm that a swarm must heal in time.
	StormShare = 0.05
	// AdmitShare of the deadline is the longest forecast at which stores are taken. Storms may
	// take up to 0.05 longer than their forecasts, and hosts leave after stores have stopped.
	AdmitShare = 0.85
	// UnderWayShare is the longest forecast if every store that is under way ends well.
	// The difference is for small stores, which are admitted without counting each other.
	UnderWayShare = 0.9
)

const (
	// proofBytes is what audits take of a link for each slot in a period. Its proof is two thirds of that. The rest is
	// pings and probes, which count only on links so slow that proofs do too.
	proofBytes = 4200
	// slotBytes is what each rebuilt slot moves besides its shares: its head and first proof.
	slotBytes = 3000
	// linkInefficiency is how much longer than its links' floor a storm takes. Headers, readers and stores keep part of each link,
	// and the last shelves cannot fill it. This and proofBytes are as measured in journal/a-true-forecast.md.
	linkInefficiency = 1.52
	// shelfPause is what a host's link loses for each shelf that it rebuilds, to round trips and syncs that its other rebuilds do not hide.
	// It counts only where the deadline is short. See journal/where-the-time-goes.md.
	shelfPause = time.Second / 4
	// olderCodesInefficiency comes on top for codes that move twice the bytes that were lost, or more. Their last shelves take longer.
	olderCodesInefficiency = 0.1
)

// HealTime returns the longest that a slot would wait, from its loss, if a
// twentieth of the hosts left now, all at once.
func HealTime(network settings.Network, h Holdings) time.Duration {
	d := network.Deadline
	return max(d.Grace()+d.Move(), d.NoticeLoss()+h.backlog(linkWork(network, h), diskWork(network, h)))
}

// WaitsForDisks reports whether a storm would wait longer for the hosts' disks than for their links.
func WaitsForDisks(network settings.Network, h Holdings) bool {
	return h.backlog(work{}, diskWork(network, h)) > h.backlog(linkWork(network, h), work{})
}

// stormLoad is what the hosts that stay must rebuild, for each byte that they hold.
const stormLoad = StormShare / (1 - StormShare)

// work is what all links, or all disks, must do.
type work struct {
	storm  float64 // bytes, with the time that is lost
	steady float64 // bytes a second meanwhile, for proofs and outages
}

// pace returns the share of the storm that some links or disks do in a second, if their hosts have a share of all seats.
func (w work) pace(rate int64, seats float64) float64 {
	return max(0, float64(rate)-seats*w.steady) / max(1, w.storm)
}

// backlog returns how long a storm takes from its first order.
func (h Holdings) backlog(links, disks work) time.Duration {
	pace := min(links.pace(h.Links, 1), disks.pace(h.Disks, 1), h.Helpers.pace(links, disks))
	return TransferTime(links.storm+disks.storm, pace*(links.storm+disks.storm))
}

// linkWork returns what the hosts' links must do.
func linkWork(network settings.Network, h Holdings) work {
	all := float64(h.Shares) + float64(h.Slots)*slotBytes
	steady := float64(h.Slots)*proofBytes/network.ProofPeriod().Seconds() + all*h.outageRate(network.Deadline)
	pauses := float64(h.Shelves) / float64(max(h.Hosts, 1)) * shelfPause.Seconds()
	return work{storm: stormLoad * (h.linkAllowance()*all + pauses*max(0, float64(h.Links)-steady)), steady: steady}
}

// linkAllowance returns how many times its links' floor a storm takes, for the mix of codes.
func (s Stored) linkAllowance() float64 {
	extraBytes := float64(s.Shares-s.Bytes) / float64(max(s.Bytes, 1))
	return linkInefficiency + olderCodesInefficiency*min(max(extraBytes, 0), 1)
}

// Every keeper has every file in its index, so no further keeper or host makes room there.
const (
	// IndexBytes is what one file takes of each keeper's disk.
	IndexBytes = 128
	// MaxFiles is the next target's 600 million files with their parts, and a sixth more. Those take 89 GiB, and
	// a keeper that has lost them needs 40 minutes to get them back.
	MaxFiles = 750_000_000
)

// PackAdvice is for the operators of a swarm whose index is filling.
const PackAdvice = "each file counts alike, however small, so store small files as one tar an hour, or in one `put --name`, which packs them"

// FitsIndex reports whether the keepers can list so many files.
func (s Stored) FitsIndex() bool { return s.Files <= MaxFiles }

// Admits reports whether a swarm may take more files.
func Admits(network settings.Network, h Holdings) bool {
	return h.FitsIndex() && HealsWithin(AdmitShare, network, h)
}

// HealsWithin reports whether the forecast is under a share of the deadline.
func HealsWithin(share float64, network settings.Network, h Holdings) bool {
	return float64(HealTime(network, h)) < share*float64(network.Deadline)
}

// With returns the holdings with one more file, whose slots take span bytes each.
func (h Holdings) With(code erasure.Code, span int64) Holdings {
	h.Stored = h.Plus(code, int64(code.N), span*int64(code.N))
	return h
}

// TransferTime returns how long some bytes take at a rate, or ten years if that is less.
func TransferTime(bytes, rate float64) time.Duration {
	const forever = 10 * 365 * 24 * time.Hour
	return time.Duration(min(forever.Seconds(), bytes/max(1, rate)) * float64(time.Second))
}
