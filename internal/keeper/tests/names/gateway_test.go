package names_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/app/gateway"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2400
func TestTheGatewayAsksHostsForAHeadOfASmallFile(t *testing.T) {
	for place, count := range map[string]int{"in a version": 1, "in a pack": 3} {
		simtest.RunNamed(t, place, func(t *testing.T) {
			s := rig.NewSwarm(t)
			files := smallFiles(count)
			s.Write(s.OpenName("n"), files)
			g := gateway.New(nil, gateway.Config{Names: s.Client})
			head := func(want int) error {
				w := httptest.NewRecorder()
				if g.ServeHTTP(w, httptest.NewRequest(http.MethodHead, "http://127.0.0.1/names/n/0", nil)); w.Code != want {
					return fmt.Errorf("HEAD gives %d, want %d", w.Code, want)
				}
				return nil
			}
			wantContents(s, "n", files) // The client now has them in memory.
			s.Must(head(http.StatusOK))
			for _, h := range s.Hosts {
				h.Stop()
			}
			s.Must(head(http.StatusServiceUnavailable))
		})
	}
}

// B2613. rclone's HTTP backend takes a listed file whose HEAD fails for a deleted one, and a gateway may die after any page.
func TestRcloneGetsNoIndexPage(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a/file": "text"})
		g := gateway.New(gateway.Through(s.Client), gateway.Config{Names: s.Client})
		ask := func(agent, path string, status int, wants ...string) {
			w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://127.0.0.1/names/n/"+path, nil)
			r.Header.Set("User-Agent", agent)
			g.ServeHTTP(w, r)
			for _, want := range wants {
				if w.Code != status || !strings.Contains(w.Body.String(), want) {
					t.Errorf("%s gets %d for %q: %s", agent, w.Code, path, w.Body)
				}
			}
		}
		for _, folder := range []string{"", "a/", "./a/"} {
			ask("rclone/v1.60.1", folder, http.StatusForbidden, "holdfast get --name", "S3 backend")
			ask("Wget/1.21.3", folder, http.StatusOK, "<a href")
		}
		ask("rclone/v1.60.1", "a/file", http.StatusOK, "text")
	})
}
