package client

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAFileThatIsLongerThanItsSizeIsNotAcknowledgedShort(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		_, _, err := newSwarm(t, 1, testN).client(patient).PutFile(t.Context(), "/proc/version")
		wantCode(t, err, Failed)
	})
}
