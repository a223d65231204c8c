package volunteer

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
)

// B1902. Until then the keepers may count on it as a witness, or make it one.
func TestALeaveIsSafeOnlyOnceTheKeepersKnowOfIt(t *testing.T) {
	for standing, safe := range map[api.Standing]bool{api.Good: false, api.Slow: false, api.Silent: false, api.Leaving: true, api.Gone: true, api.Banned: true} {
		r := Report{Leaving: true}
		if r.conclude(api.Account{Standing: standing, Complete: true}, nil); r.Safe != safe {
			t.Errorf("a host that is %s is safe: %v", standing, r.Safe)
		}
	}
}
