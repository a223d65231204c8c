package members

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
)

func TestAHostIsWarnedOnlyOfWhatStillCounts(t *testing.T) {
	k := &Service{Node: &node.Node{Deadline: settings.DefaultDeadline}}
	for ago, want := range map[time.Duration][2]int{time.Minute: {2, 1}, 2 * time.Hour: {2, 0}, 25 * time.Hour: {0, 0}} {
		then := time.Now().Add(-ago).UnixMilli()
		c := k.ConductOf(catalog.Host{Standing: api.Good, Offences: judge.Offences{judge.Lie: {Count: 2, LastMS: then}, judge.FailedRead: {Count: 1, LastMS: then}}})
		if [2]int{c.Lies, c.FailedReads} != want {
			t.Errorf("after %v: %+v", ago, c)
		}
	}
}
