package terms_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAnOperatorsUsageHasItsAllowanceForTemporaryFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const allowance = 123456789
		s := newSwarmForTwins(t)
		_, err := api.SetQuota.Do(t.Context(), rpctest.Client(t, s.Network.Admin), s.Keeper.Peer(), api.Quota{Operator: s.Operator.ID(), Bytes: allowance, Temporary: true})
		s.Must(err)
		usage, err := s.Client.Usage(t.Context())
		s.Must(err)
		var missing error
		if said := fmt.Sprintf("%+v", usage); !strings.Contains(said, fmt.Sprint(allowance)) {
			missing = fmt.Errorf("the usage is %s", said)
		}
		knownbug.Shows(t, "B4041", missing)
	})
}
