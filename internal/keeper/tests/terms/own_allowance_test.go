package terms_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAnOperatorsUsageHasItsAllowanceForTemporaryFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const allowance = 1_100_000
		s := newSwarmForTwins(t)
		_, err := api.SetQuota.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), api.Quota{Operator: s.Operator.ID(), Bytes: allowance, Temporary: true})
		s.Must(err)
		storeTwin(s, rig.File{Data: rig.Random(500_000)}, twinTerm)
		usage, err := s.Client.Usage(t.Context())
		if err != nil || usage.Allowance != allowance || usage.Today < 500_000 || usage.Bytes != 0 {
			t.Errorf("the usage is %+v: %v", usage, err)
		}
	})
}
