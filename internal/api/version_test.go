package api

import (
	"strings"
	"testing"
)

func TestAStrangersBuildIsShownOnlyIfItIsShortAndPlain(t *testing.T) {
	for build, want := range map[string]string{
		"v1.2.0":                        "v1.2.0 (protocol 2)",
		"0123456789ab+dirty":            "0123456789ab+dirty (protocol 2)",
		"v1\x1b[2Jv":                    "protocol 2",
		strings.Repeat("a", maxBuild+1): "protocol 2",
	} {
		if got := (Version{2, build}).String(); got != want {
			t.Errorf("%q is shown as %q, want %q", build, got, want)
		}
	}
}
