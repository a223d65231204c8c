package promises

import (
	"cmp"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// The target: 2 PB in 60 million files, on 40,000 hosts.
const (
	targetLink         = 100 * unit.Mbit
	targetDeadline     = time.Duration(settings.DefaultDeadline)
	targetRoundTrip    = 60 * time.Millisecond
	targetFileSize     = 33_333_333
	targetFilesPerHost = 1500
)

// TargetStorm is [TrueWeightStorm] with the target's mix of files and its overheads, a liar, and
// slow hosts that do not know that they are. It takes 26 GB of disk.
func TargetStorm() Storm {
	p := TrueWeightStorm()
	// A private network has carried at most about 31 MB/s, and then lost packets. These links add up to 25.
	p.Deadline, p.Link = 2*time.Minute, 2*unit.Mbit
	p.MeanSize, p.LargeShare = 192*unit.KiB, 0.95
	p.Calm = 1 // 400 fetches, after a warm-up in which slow hosts work off the proofs that a keeper asks for when it starts
	p.Scaled, p.SlowUntold, p.Liar = true, true, true
	return p
}

// ReadersStorm is [TargetStorm] as it is hardest on readers: each slot takes a link for a good part of a minute,
// more operators restore, and hosts reboot. It takes 15 GB of disk.
func ReadersStorm() Storm {
	p := TargetStorm()
	p.Hosts, p.LargeMin, p.LargeMax = 60, 20e6, 70e6
	p.Deadline, p.Weight = 4*time.Minute, 3 // Half of a deadline would otherwise go on one slot.
	p.Restores, p.Reboots, p.Calm, p.Liar = 4, 6, 0.7, false
	return p
}

// settings returns those of the storm's network.
//
// A proof and a probe have the same size on any link. So with the default settings, a swarm whose links send
// 750 times less in a deadline than the target's spends far more of them on audits than the target does.
func (p Storm) settings() config.Settings {
	s := config.Settings{
		Code: cmp.Or(p.Code, config.DefaultSettings.Code), K: p.K, N: p.N, Helpers: p.Helpers,
		Deadline: unit.Duration(p.Deadline), ShelfSize: p.FullShelf(),
	}
	if network, err := s.Network(); err == nil && p.Scaled {
		target, slower := settings.Network{Deadline: settings.DefaultDeadline}, float64(targetLink)/float64(p.Link)
		if p.Outages == "" { // Those are judged by the age of losses, which are dated from their last proofs.
			s.Period = scale(target.ProofPeriod(), slower*p.proofsAgainstTarget(network.Code))
		}
		s.ProbePeriod = scale(target.ProbeInterval(), slower)
	}
	return s
}

func scale(d time.Duration, times float64) unit.Duration {
	return unit.Duration(max(time.Duration(times*float64(d)).Truncate(time.Second), time.Second))
}

// proofsAgainstTarget returns the bytes that prove all of a host's slots, as a share of those at the target.
func (p Storm) proofsAgainstTarget(code erasure.Code) float64 {
	proof := func(size float64) float64 { return slot.RoutineProofSize(slot.Entry{Code: code, Size: int64(size)}) }
	var bytes float64
	for _, part := range p.archiveParts() {
		bytes += part.bytes / part.mix.Mean() * proof(part.mix.Mean())
	}
	return bytes / float64(p.Hosts) / (targetFilesPerHost * proof(targetFileSize))
}

// roundTrip returns what is added between any two machines.
func (p Storm) roundTrip() time.Duration {
	if p.Scaled && p.RoundTrip == 0 {
		return p.deadlines(float64(targetRoundTrip) / float64(targetDeadline))
	}
	return p.RoundTrip
}
