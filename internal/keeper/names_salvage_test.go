package keeper_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAResumeFinishesBesideAWriterThatRemembersTheLostLeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		writer := s.name("n")
		s.write(writer, numbered(""))
		s.loseLeafOf("n", "0000")
		far, err := s.openClient(s.clientConfig(s.operator), s.dialFrom(hostIP)).OpenName("n")
		s.must(err)
		simtest.Network(t).SetDelay(hostIP, 100*time.Millisecond) // So a write overtakes every try.
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		var writing sync.WaitGroup
		writing.Go(func() {
			for i := 0; pause.For(ctx, 500*time.Millisecond); i++ {
				_, _ = writer.Apply(t.Context(), client.Change{Object: client.Object{Key: fmt.Sprint("z", i)}}) // A refusal would let the resume through.
			}
		})
		_, err = far.Resume(ctx)
		cancel()
		writing.Wait()
		knownbug.Shows(t, "B2615", err)
		s.resume(0)
	})
}

func TestAResumeKeepsARenamedFileUnderOneOfItsKeys(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), contents{"z": "renamed"})
		renamed, err := s.snapshotOf("n").Stat(t.Context(), "z")
		s.must(err)
		renamed.Key = "0"
		changes := []client.Change{{Object: renamed}, {Object: client.Object{Key: "z"}, Delete: true}}
		for key, data := range numbered("") {
			changes = append(changes, s.change(key, data))
		}
		_, err = s.name("n").Apply(t.Context(), changes...)
		s.must(err)
		s.loseLeafOf("n", "0000")
		s.resume(1)
		s.wantContents("n@1", contents{"z": "renamed"})
		if _, err = s.snapshotOf("n").Stat(t.Context(), "0"); err != nil {
			_, err = s.snapshotOf("n").Stat(t.Context(), "z")
		}
		knownbug.Shows(t, "B2616", err)
	})
}
