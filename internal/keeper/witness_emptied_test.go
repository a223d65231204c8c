package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Other keepers may have stored files with them meanwhile.
func TestStatusAsksForTheAdminIfHalfOfTheHostsReturnLateAndEmpty(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 6, 6)
		s.write(s.name("n"), contents{"a": ""})
		time.Sleep(s.deadline.Grace())
		half := s.hosts[:3]
		stop(half...)
		time.Sleep(s.deadline.HeardLately())
		for _, h := range half {
			s.erase(h)
		}
		s.startEach(half)
		time.Sleep(2 * time.Duration(s.deadline))
		s.wantNoDenial()
		s.awaitWarning("empty disks")
		_, err := s.name("n").Snapshot(client.WithoutRetries(t.Context()))
		knownbug.Shows(t, "B2072", err)
	})
}

// B2072. The keeper runs throughout, and fewer than n-k hosts are touched.
func TestNamesGoOnAfterHalfOfTheHostsReturnAtOnce(t *testing.T) {
	for name, emptied := range map[string]bool{"with their disks": false, "with empty disks": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startClosedSwarmOf(t, 6, 6)
			s.write(s.name("n"), contents{"a": ""})
			time.Sleep(s.deadline.Grace())
			half := s.hosts[:3]
			stop(half...)
			if emptied {
				for _, h := range half {
					s.erase(h)
				}
			}
			s.startEach(half)
			time.Sleep(2 * time.Duration(s.deadline))
			for _, h := range half {
				s.await("the host to be good", func() bool { return s.standing(h) == api.Good })
			}
			_, err := s.name("n").Snapshot(client.WithoutRetries(t.Context()))
			s.must(err)
		})
	}
}
