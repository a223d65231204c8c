package keeper_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ferrowood/holdfast/internal/app/gateway"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2400
func TestTheGatewayAsksHostsForAHeadOfASmallFile(t *testing.T) {
	for place, count := range map[string]int{"in a version": 1, "in a pack": 3} {
		simtest.RunNamed(t, place, func(t *testing.T) {
			s := newSwarm(t)
			s.write(s.name("n"), smallFiles(count))
			g := gateway.New(nil, gateway.Config{Names: s.client})
			head := func(want int) error {
				w := httptest.NewRecorder()
				if g.ServeHTTP(w, httptest.NewRequest(http.MethodHead, "http://127.0.0.1/names/n/0", nil)); w.Code != want {
					return fmt.Errorf("HEAD gives %d, want %d", w.Code, want)
				}
				return nil
			}
			s.must(head(http.StatusOK))
			for _, h := range s.hosts {
				h.stop()
			}
			knownbug.Shows(t, "B2400", head(http.StatusServiceUnavailable))
		})
	}
}
