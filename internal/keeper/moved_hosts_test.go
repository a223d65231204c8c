package keeper_test

import (
	"net"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAReaderWithNoKeeperFindsHostsThatHaveMoved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.stopKeeperOnceHostsHaveTheRoster()
		find := func() error {
			_, err := s.newReader(s.spare[0]).Find(t.Context(), s.f.cid)
			return err
		}
		s.must(find())
		for _, h := range s.holders {
			ip, _, _ := net.SplitHostPort(h.addr)
			s.restartAt(h, net.JoinHostPort(ip, "0"))
		}
		knownbug.Shows(t, "B895", find())
	})
}
