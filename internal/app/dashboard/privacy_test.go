package dashboard

import (
	"net/http"
	"strings"
	"testing"
)

func TestWarningsComeFirstAndNoPageShowsAHostsAddress(t *testing.T) {
	o := calm()
	o.Report.Warnings = []string{"keeper k3.example.org:7400 could not move a shelf: dial 203.0.113.9:7500, [2001:db8::9]:7500 and home.example.net:7500 from 198.51.100.1"}
	_, server := start(t, o)

	page := get(t, server.URL, http.StatusOK)
	if at := strings.Index(page, "k3.example.org:7400 could not move a shelf"); at < 0 || at > strings.Index(page, `class="verdict`) {
		t.Errorf("the warning is at %d", at)
	}
	page += get(t, server.URL+Prefix+"hosts", http.StatusOK) + get(t, server.URL+Prefix+"hosts/"+someHost.ID.String(), http.StatusOK)
	for _, private := range []string{someHost.Addr, "203.0.113.9", "2001:db8", "home.example.net", "198.51.100.1"} {
		if strings.Contains(page, private) {
			t.Errorf("a visitor sees %s", private)
		}
	}
}
