package keeper_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B840.
func TestACommitVouchesForItsRootAndNotForItsContentID(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSwarm(t), random(1000)
		genuine := s.packAs(slot.Entry{}, data)
		noise := genuine.Counterfeit()
		s.must(s.putUnchecked(noise))
		keeper := rpctest.Client(t, s.operator)
		stateOf := func(p rogue.Encoded) string {
			report, _ := api.StatRoot.Do(t.Context(), keeper, s.keeper.peer(), api.RootRequest{CID: p.CID, Root: p.Root})
			return report.State
		}
		if stateOf(noise) != api.FileWhole || stateOf(genuine) != "" {
			t.Errorf("the root that was committed is %q, and the file's is %q", stateOf(noise), stateOf(genuine))
		}
		if report, _ := s.client.Stat(t.Context(), noise.CID); report.State == api.FileWhole || report.State == api.FileRepairing {
			t.Errorf("the file is called %q", report.State)
		} else if s.client.Get(client.WithoutRetries(t.Context()), noise.CID, io.Discard) == nil {
			t.Error("noise was read")
		}
		s.awaitFile(s.putData(data))
		if stateOf(genuine) != api.FileWhole {
			t.Errorf("the file was acknowledged, and its root is %q", stateOf(genuine))
		}
	})
}

// The other hosts have proved their slots, so the file is listed, like one that an earlier release took whole.
func TestPaddingThatIsNotZerosIsRefusedInAStoreButRebuiltInARepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := newSwarm(t), random(5000)
		padded, err := rogue.Mispad(s.code, data)
		s.must(err)
		c := rogue.NewOver(rpctest.Dial(t), s.afresh(s.operator), []rpc.Peer{s.keeper.peer()})
		defer c.Close()
		ticket, err := c.Offer(t.Context(), padded)
		s.must(err)
		if err := c.Send(t.Context(), ticket, padded, s.code.N); rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), "padding") {
			t.Fatalf("the hosts say: %v", err)
		} else if c.Commit(t.Context(), ticket) == nil {
			t.Fatal("the store was committed")
		}

		time.Sleep(time.Duration(s.deadline))
		f := file{padded.CID, data}
		withPadding := s.awaitWhole(f)[s.code.K-1]
		withPadding.stop()
		s.awaitWhole(f, withPadding)
		s.awaitFile(f)
	})
}

// An altered client can sign any root for a key. With no root, stat and verify read the file.
func TestOnlyItsOwnerTakesANamesRootsForItsFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.endWait()
		content, err := s.client.Upload(t.Context(), bytes.NewReader(random(2*client.MaxPacked)))
		s.must(err)
		name := s.name("n")
		_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: "k", Content: content}})
		s.must(err)
		for c, want := range map[*client.Client]client.Stored{s.client: content.Stored(), s.clientOf(s.network.Operator()): {CID: content.Stored().CID}} {
			theirs, err := c.OpenName(name.String())
			s.must(err)
			snapshot, err := theirs.Snapshot(t.Context())
			s.must(err)
			holdings, _, _, err := snapshot.Holdings(t.Context(), "")
			s.must(err)
			if !slices.ContainsFunc(holdings, func(h client.Holding) bool { return h.Stored == want }) {
				t.Errorf("want %v among %v", want, holdings)
			}
			if _, report, err := c.StatWorst(t.Context(), holdings); err != nil || report.State != api.FileWhole {
				t.Errorf("the name is %q: %v", report.State, err)
			}
		}
	})
}
