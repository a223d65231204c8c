package groups

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
)

// maxUnknownCodes bounds the shelves that are remembered, since a removed key can sign any number of labels.
const maxUnknownCodes = 10_000

// unknownCodes are the shelves that were passed over because a removed keeper ordered them under a code that the set lacks.
// Either that key was stolen, or the set is from an older copy of the network's folder. Only the admin can tell which.
type unknownCodes struct {
	mu      sync.Mutex
	shelves map[group.ShelfID]unknownCode
}

type unknownCode struct {
	code erasure.Code
	seen time.Time
}

func (u *unknownCodes) note(label group.Label) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if _, known := u.shelves[label.Shelf]; known || len(u.shelves) < maxUnknownCodes {
		u.shelves[label.Shelf] = unknownCode{label.Code, time.Now()}
	}
}

// ReportUnknownCodes warns of those shelves among this keeper's hosts. Each host shows them once a period.
func (s *Service) ReportUnknownCodes(r *api.SwarmReport) {
	u, set, codes := &s.unknownCodes, s.Self.Trust().Set(), map[string]bool{}
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, shelf := range u.shelves {
		if c := shelf.code; set.HasHadCode(c) || time.Since(shelf.seen) > 3*s.Settings.ProofPeriod() {
			delete(u.shelves, id)
		} else {
			codes[fmt.Sprintf("%v --k %d --n %d --helpers %d", c.Kind, c.K, c.N, c.D)] = true
		}
	}
	if len(codes) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("keeper %s has passed over %d shelves whose code the network's set lacks, so their files cannot be fetched or repaired. "+
			"Run `holdfast keeper announce`. If this warning stays, and the network did use this code, run `holdfast code %s`, and then change back",
			s.Addr, len(u.shelves), slices.Min(slices.Collect(maps.Keys(codes)))))
	}
}
