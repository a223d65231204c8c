package intake

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// blame is an operator's word that a host has failed its store. It counts only for that operator's own copies.
type blame struct {
	operator identity.ID
	host     group.HostNum
}

// withoutGuests returns constraints that insist on as few guests as will fill a group. Keys are free, so no list of hosts
// to avoid could name all hostile guests. It takes those that joined first, which no new key can get ahead of, and leaves
// out those that the operator has lately blamed. So each spoiled try brings the next one nearer to the honest guests.
func (s *Service) withoutGuests(v *view.View, operator identity.ID, w constraints) constraints {
	strict := w
	strict.noGuests, strict.insist = true, true
	fills := func() bool {
		_, worst := s.draw(v, placement.Key{}, strict)
		return worst < failingHost
	}
	if fills() {
		return strict
	}
	onMachine := map[string]int{}
	for h := range v.All() {
		blamed := time.Since(s.blamed.Get(blame{operator, h.Num})) < time.Duration(s.Deadline)
		if !h.Guest || blamed || s.gradeOf(h, w.withGuests()) >= failingHost || onMachine[h.Machine] >= v.Limits.PerMachine {
			continue
		}
		onMachine[h.Machine]++
		if strict.guests = append(strict.guests, h.Num); fills() {
			return strict
		} else if len(strict.guests) >= refusalsPerSeat*w.code.N {
			break
		}
	}
	return w
}

func (w constraints) withGuests() constraints {
	w.noGuests = false
	return w
}
