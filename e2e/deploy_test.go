package e2e

import (
	"os"
	"regexp"
	"testing"
	"time"
)

// These tests read what is shipped. They run neither nginx nor a container.

// shipped returns what the one group of a pattern matches in a file, or "".
func shipped(t *testing.T, path, pattern string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if match := regexp.MustCompile(`(?m)` + pattern).FindSubmatch(text); match != nil {
		return string(match[1])
	}
	return ""
}

// B1449: nginx's default is a minute.
func TestNginxWaitsForAPartToBeStored(t *testing.T) {
	for _, setting := range []string{"proxy_read_timeout", "proxy_send_timeout"} {
		value := shipped(t, "../deploy/nginx/holdfast-gateway.conf", `^\s*`+setting+` (\w+);`)
		if limit, err := time.ParseDuration(value); err != nil || limit < time.Hour {
			t.Errorf("%s is %q", setting, value)
		}
	}
}

// B1449: a folder keeps its mode only if it is copied inside its parent.
func TestAnyUserCanWriteToTheImagesTmp(t *testing.T) {
	parent := shipped(t, "../Dockerfile", `mkdir -m 1777 (\S+)/tmp$`)
	if root := shipped(t, "../Dockerfile", `^COPY --from=build (\S+)/ /$`); parent == "" || parent != root {
		t.Errorf("a tmp for all is made in %q, and the image's root comes from %q", parent, root)
	}
}
