package promises

import (
	"context"
	"errors"

	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// filesUnderEarlierCode are stored before a run changes its network's code.
const filesUnderEarlierCode = 8

// mixCodes has a run begin under the code of the first release, and change to the lane code, if both allow its k and n.
func (o *Options) mixCodes() {
	_, errFirst := erasure.UsualCode(erasure.Regenerating, o.Swarm.K, o.Swarm.N)
	if next, err := erasure.UsualCode(erasure.Lanes, o.Swarm.K, o.Swarm.N); err == nil && errFirst == nil {
		o.Swarm.Code, o.NextCode = erasure.Regenerating.String(), next
	}
}

// changeCode stores some files, and then has the admin change to the run's next code. So the faults meet groups of
// both. Those files are not stored again, since the record names each store by its root under the newest code.
func (r *run) changeCode(ctx context.Context) error {
	s := &strike{run: r, ctx: ctx, rng: randFor(r.Seed, "earlier code")}
	for range filesUnderEarlierCode {
		file := s.newFile()
		if !s.await(func() bool { return s.clients.Store(ctx, s.clients.Endpoint(), record.Cold, file) }) {
			return errors.New("no file could be stored under the first code")
		}
	}
	trust := s.swarm.admin().Trust()
	if _, err := trust.Adopt(s.operator.Set); err != nil {
		return err
	}
	set := trust.Set()
	set.Code, set.EarlierCodes = r.NextCode, append(set.EarlierCodes, set.Code)
	s.clients.UseCode(r.NextCode)
	return s.announce(set)
}
