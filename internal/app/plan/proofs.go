package plan

import (
	"math"

	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
)

const (
	// proofBytesPerKeeper, a second, is most of a gigabit. Checking them takes about one core.
	proofBytesPerKeeper = 0.95e9 / 8
	// leastKeepers is the smallest quorum that survives the loss of one.
	leastKeepers = 3
	// hostsPerKeeper binds once proofs do not. In a storm a keeper needs about a core for each thousand of its hosts.
	hostsPerKeeper = 6000
	// spotCheckShare of the shelves get Merkle proofs from a second keeper in each period.
	spotCheckShare = 0.01
	// callBytes is what an answer has besides its proofs: its framing, and the digest of the packing list.
	callBytes = 250
)

// addProofs works out what proving so many slots asks of hosts and keepers.
func (n Network) addProofs(f *Figures, slots int64) {
	f.Proofs = float64(slots) / n.ProofPeriod().Seconds()
	traffic := f.Proofs * slot.RoutineProofSize(n.entry())
	f.Keepers = keepersFor(traffic / proofBytesPerKeeper)
	if n.Sums {
		f.KeepersUntagged, f.TaggingTime = f.Keepers, n.taggingTime(traffic, f.Keepers)
		traffic = f.Proofs * n.bytesPerSummedSlot(float64(slots)/float64(int64(n.Code.N)*f.Groups))
		f.Keepers = min(f.Keepers, keepersFor(max(traffic/proofBytesPerKeeper, float64(n.Hosts)/hostsPerKeeper)))
	}
	f.KeeperLink = traffic / float64(f.Keepers-1)
	f.ProofBytes = traffic * month / float64(n.Hosts)
}

// keepersFor adds one to lose to the keepers that some work fills.
func keepersFor(filled float64) int { return max(leastKeepers, 1+int(math.Ceil(filled))) }

// bytesPerSummedSlot is for a tagged shelf of so many slots.
func (n Network) bytesPerSummedSlot(slots float64) float64 {
	merkle := slot.RoutineProofSize(n.entry())
	if !sums.Covers(n.entry()) || slots < sums.FewestFiles {
		return merkle
	}
	body, head := slot.AbridgedSizes(n.entry())
	return min(merkle, float64(int64(sums.AnswerSize(n.Code))+body+head+callBytes)/slots+spotCheckShare*merkle)
}

// taggingTime returns the seconds that some keepers take to read every file. They get quicker as their Merkle proofs get fewer.
func (n Network) taggingTime(merkle float64, keepers int) (seconds float64) {
	const steps = 100
	for step := range steps {
		rate := sums.UsualLink.ReadRate(n.Deadline, merkle/float64(keepers), 1-float64(step)/steps)
		seconds += float64(n.Bytes) / steps / (rate * float64(keepers))
	}
	return seconds
}
