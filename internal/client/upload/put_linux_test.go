package upload_test

import (
	"testing"

	"github.com/ferrowood/holdfast/client"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAFileThatIsLongerThanItsSizeIsNotAcknowledgedShort(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		_, _, err := NewSwarm(t, 1, N).Client(Patient).PutFile(t.Context(), "/proc/version")
		WantCode(t, err, client.Failed)
	})
}
