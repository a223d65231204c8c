package keeper_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

func TestAResumeFromANamedVersionLeavesOutItsLostLeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), numbered(""))
		head := s.snapshotOf("n").Version()
		s.loseLeafOf("n", "0000")
		s.revokeOperator()
		cfg := s.clientConfig(s.network.Operator())
		cfg.Succession = new(identity.PassNames(s.network.Admin, s.operator.ID(), cfg.Self.ID()))
		name, err := s.openClient(cfg, rpctest.Dial(t)).OpenName(fmt.Sprint("n@", head))
		s.must(err)
		_, err = name.Resume(t.Context())
		s.must(err)
		again, err := name.Resume(t.Context())
		if s.must(err); again.Resumed {
			err = fmt.Errorf("the name needed another resume: %+v", again)
		}
		knownbug.Shows(t, "B2614", err)
	})
}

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

func TestAResumeKeepsSoundLeavesThoughTheLatestTopNodeIsLostToo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), numbered(""))
		s.write(s.name("n"), numbered("z"))
		s.loseLeafOf("n", "0000")
		holdings, _, _, err := s.snapshotOf("n").Holdings(t.Context(), "z1999")
		s.must(err)
		top := holdings[slices.IndexFunc(holdings, func(h client.Holding) bool { return h.Key == "" && h.Root == client.Root{} })]
		s.spoilSlots(s.whereabouts(file{cid: top.CID}).Locations[0].Place.Entry)
		time.Sleep(2 * time.Duration(s.deadline))
		s.resume(0)
		_, err = s.snapshotOf("n@1").Stat(t.Context(), "1999")
		s.must(err)
		_, err = s.snapshotOf("n").Stat(t.Context(), "1999")
		knownbug.Shows(t, "B2617", err)
	})
}
