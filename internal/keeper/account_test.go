package keeper

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAHostIsWarnedOnlyOfWhatStillCounts(t *testing.T) {
	k := &Keeper{deadline: settings.DefaultDeadline}
	for ago, want := range map[time.Duration][2]int{time.Minute: {2, 1}, 2 * time.Hour: {2, 0}, 25 * time.Hour: {0, 0}} {
		then := time.Now().Add(-ago).UnixMilli()
		c := k.conductOf(catalog.Host{Standing: wire.Good, Strikes: 2, StruckMS: then, Convictions: 1, ConvictedMS: then})
		if [2]int{c.Strikes, c.Convictions} != want {
			t.Errorf("after %v: %+v", ago, c)
		}
	}
}
