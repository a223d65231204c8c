package keeper_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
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

// rclone's HTTP backend takes such a file for a deleted one.
func TestAnIndexPageListsNoFileWhoseHeadFails(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"large": string(random(300_000))})
		g := gateway.New(gateway.Through(s.client), gateway.Config{Names: s.client})
		ask := func(method, path string) *httptest.ResponseRecorder {
			w := httptest.NewRecorder()
			g.ServeHTTP(w, httptest.NewRequest(method, "http://127.0.0.1/names/n/"+path, nil))
			return w
		}
		list := func() error {
			page, head := ask(http.MethodGet, ""), ask(http.MethodHead, "large")
			if page.Code == http.StatusOK && strings.Contains(page.Body.String(), "large") && head.Code != http.StatusOK {
				return fmt.Errorf("the page lists a file whose HEAD gives %d", head.Code)
			}
			return nil
		}
		s.must(list())
		for _, h := range s.hosts {
			h.stop()
		}
		knownbug.Shows(t, "B2613", list())
	})
}
