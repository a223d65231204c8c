package tagging

import (
	"fmt"
	"math"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// proofPace measures how many slots this keeper checks in a second, over the last one or two graces.
type proofPace struct{ older, newer paceSample }

type paceSample struct {
	at      time.Time
	checked int64
}

func (p *proofPace) rate(checked int64, window time.Duration) int64 {
	if now := (paceSample{time.Now(), checked}); p.newer.at.IsZero() {
		p.older, p.newer = now, now
	} else if now.at.Sub(p.newer.at) > window {
		p.older, p.newer = p.newer, now
	}
	return int64(float64(checked-p.older.checked) / max(time.Since(p.older.at), window).Seconds() * time.Hour.Seconds())
}

func (s *Service) publish(hasSecret bool) {
	news := node.SumsNews{LacksSecret: !hasSecret, CheckedPerHour: s.pace.rate(s.Challenger.Checked(), s.Deadline.Grace())}
	news.Summed, news.WrongSums = s.Challenger.Summed()
	s.PublishSums(news)
}

// TaggedShare returns the share of so many files that lie in groups which need no more reading in this epoch. It is nil under Merkle proofs.
func (s *Service) TaggedShare(files int64) *float64 {
	epoch := s.Self.Trust().Set().Epoch.ID
	if epoch == 0 {
		return nil
	} else if found := s.surveyed.Load(); found != nil && found.epoch == epoch {
		return new(found.share(files))
	}
	return new(0.0)
}

// Report adds the keepers' counts of sums to a report, and its warnings. newsOf returns what another keeper last said.
func (s *Service) Report(v *view.View, r *api.SwarmReport, newsOf func(identity.ID) node.SumsNews) {
	if !s.Self.Trust().Set().UsesSums() {
		return
	}
	if found := s.surveyed.Load(); found != nil && found.epoch == s.Self.Trust().Set().Epoch.ID {
		r.FilesToTag = new(found.all - found.done)
	}
	var checkedPerHour int64
	for _, keeper := range v.Keepers {
		news := s.SumsNews()
		if keeper.Peer.ID != v.Self {
			news = newsOf(keeper.Peer.ID)
		}
		r.ProofsSummed, r.WrongSums, checkedPerHour = r.ProofsSummed+news.Summed, r.WrongSums+news.WrongSums, checkedPerHour+news.CheckedPerHour
		if news.LacksSecret {
			r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s lacks the secret for sums, so it asks for Merkle proofs and tags nothing; run `holdfast keeper announce`", keeper.Peer.Addr))
		}
	}
	// A keeper of a few hosts has no queue to wait in, so a full link shows only as hosts that are late.
	if tagged := s.TaggedShare(s.Catalog.Totals().Files); tagged != nil && (s.load.Behind(v.ProofLag) || *tagged < 1 && 2*r.HostsOverdue > len(r.Hosts)) {
		r.KeepersNeeded = s.moreKeepers(v, *tagged, checkedPerHour)
		r.Warnings = append(r.Warnings, fmt.Sprintf("the keepers are behind with their proofs, and %.0f%% of the files are tagged in this epoch. The rest need Merkle proofs, "+
			"which are twenty times as long: add %d more keepers like these until they are tagged", math.Floor(*tagged*100), r.KeepersNeeded))
	}
	s.reportUnsummed(v, r)
	s.reportFalseFiles(r)
}

// moreKeepers goes by the keepers' links if those are too few, and otherwise by their pace, whatever limits that.
func (s *Service) moreKeepers(v *view.View, tagged float64, checkedPerHour int64) int {
	working := float64(len(v.Working))
	needed := math.Ceil(s.merkleRate(v) * (1 - tagged) / s.load.KeeperLink().Budget())
	if needed <= working {
		needed = math.Ceil(working * float64(v.Holdings.Slots) / s.Settings.ProofPeriod().Hours() / float64(max(checkedPerHour, 1)))
	}
	return max(1, int(min(needed, identity.MaxKeepers)-working))
}

// reportUnsummed names hosts whose challenges go last, once that has made them late.
func (s *Service) reportUnsummed(v *view.View, r *api.SwarmReport) {
	hosts, example := 0, identity.ID{}
	for h := range v.All() {
		if h.Status.Unsummed && h.Shelves > 0 && h.Answering() && s.SteadyTime()-h.Status.Proved > s.Deadline.ProofLimit() {
			hosts, example = hosts+1, h.Record.Peer.ID
		}
	}
	if hosts > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts, such as %v, keep answering with Merkle proofs where they have been given tags. Their challenges go last, "+
			"and are overdue: add keepers, or shut those hosts out with `holdfast operator revoke`", hosts, example))
	}
}

func (s *Service) reportFalseFiles(r *api.SwarmReport) {
	found := s.surveyed.Load()
	if found == nil || found.falseFiles == 0 {
		return
	}
	r.FalseFiles = found.falseFiles
	list, _ := s.Catalog.Places(found.example.Group)
	if place, ok := list.At(found.example.Offset); ok {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d stored files are not the content that their IDs name, such as a copy of %v. "+
			"No reader is given their bytes. `holdfast stat` shows which root is false", found.falseFiles, place.Entry.CID))
	}
}
