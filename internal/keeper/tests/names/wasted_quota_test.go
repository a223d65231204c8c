package names_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAMirrorThatFailsAgainIsChargedNothingMore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files := rig.NewSwarm(t), rig.Contents{"zkey": keyFile}
		for i := range 600 { // Their rows need nodes.
			files[fmt.Sprintf("%04d", i)] = string(rig.Random(30_000))
		}
		dir := folderOf(s, files)
		usedAfterAFailure := func() int64 {
			time.Sleep(2 * time.Second)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if m := mirror(s, ctx, cancel, nil, dir); m.err == nil {
				t.Fatal("the mirror was not cut short")
			}
			usage, err := s.Client.Usage(t.Context())
			s.Must(err)
			return usage.Bytes
		}
		var charged error
		if first, second := usedAfterAFailure(), usedAfterAFailure(); second > first {
			charged = fmt.Errorf("%d bytes were charged, and then %d more", first, second-first)
		}
		knownbug.Shows(t, "B5047", charged)
	})
}

// The promise is about 20,000 paths, or 650 small versions. The test asks for half of either.
func TestManySmallRemovalsGoOnBeyondTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const each = 30
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		s.Write(n, rig.Contents{"a": "1"})
		cutQuota(s)
		var denied error
		for version := 0; version < 650/2 && denied == nil; version++ {
			var changes []client.Change
			for i := range each {
				changes = append(changes, removalOf(fmt.Sprintf("ledger/%016d.xdr", version*each+i)))
			}
			if _, err := s.Apply(n, changes...); client.CodeOf(err) == client.Denied {
				denied = fmt.Errorf("after %d paths in %d versions: %w", version*each, version, err)
			} else {
				s.Must(err)
			}
		}
		knownbug.Shows(t, "B5047", denied)
	})
}
