package scatter_test

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

// At 2 Mbit/s the same store sends each byte once.
func TestAStoreOnAnUplinkOfOneMegabitSendsEachByteOnce(t *testing.T) {
	run(t, nil, func(s *swarm) {
		c := s.client(1 * mbit)
		defer c.Close()
		var broken error
		if cost, _ := c.store(8 * mib); cost > 1.2 {
			broken = fmt.Errorf("it sent %.2f bytes for each", cost)
		}
		knownbug.Shows(s.t, "B3140", broken)
	})
}
