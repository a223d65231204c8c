package volunteer

import (
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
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

// B2162.
func TestALeaveThatTheKeepersRefuseToHearOfIsNotWaitedFor(t *testing.T) {
	for code, stuck := range map[rpc.Code]bool{rpc.Denied: true, rpc.Unavailable: false} {
		r := Report{Leaving: true, Shelves: 1}
		if r.conclude(api.Account{}, rpc.Errorf(code, "no")); r.Safe || r.Stuck() != stuck || strings.Contains(r.Progress(), "admin") != stuck {
			t.Errorf("after %s it is stuck: %v, and says %q", code, r.Stuck(), r.Progress())
		}
	}
}
