package scatter_test

import (
	"fmt"
	"testing"
)

// B3140
func TestAStoreOnAnUplinkOfOneMegabitSendsEachByteOnce(t *testing.T) {
	for _, link := range []int64{mbit, mbit / 2} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			run(t, nil, func(s *swarm) {
				c := s.client(link)
				defer c.Close()
				if cost, _ := c.store(8 * mib); cost > 1.2 {
					s.t.Errorf("it sent %.2f bytes for each", cost)
				}
			})
		})
	}
}
