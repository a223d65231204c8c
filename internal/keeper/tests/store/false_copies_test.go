package store_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B840.
func TestACommitVouchesForItsRootAndNotForItsContentID(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := rig.NewSwarm(t), rig.Random(1000)
		genuine := s.PackAs(slot.Entry{}, data)
		noise := genuine.Counterfeit()
		s.Must(s.PutUnchecked(noise))
		keeper := rpctest.Client(t, s.Operator)
		stateOf := func(p rogue.Encoded) string {
			report, _ := api.StatRoot.Do(t.Context(), keeper, s.Keeper.Peer(), api.RootRequest{CID: p.CID, Root: p.Root})
			return report.State
		}
		if stateOf(noise) != api.FileWhole || stateOf(genuine) != "" {
			t.Errorf("the root that was committed is %q, and the file's is %q", stateOf(noise), stateOf(genuine))
		}
		if report, _ := s.Client.Stat(t.Context(), noise.CID); report.State == api.FileWhole || report.State == api.FileRepairing {
			t.Errorf("the file is called %q", report.State)
		} else if s.Client.Get(client.WithoutRetries(t.Context()), noise.CID, io.Discard) == nil {
			t.Error("noise was read")
		}
		s.AwaitFile(s.PutData(data))
		if stateOf(genuine) != api.FileWhole {
			t.Errorf("the file was acknowledged, and its root is %q", stateOf(genuine))
		}
	})
}

// The other hosts have proved their slots, so the file is listed, like one that an earlier release took whole.
func TestPaddingThatIsNotZerosIsRefusedInAStoreButRebuiltInARepair(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := rig.NewSwarm(t), rig.Random(5000)
		padded, err := rogue.Mispad(s.Code, data)
		s.Must(err)
		c := rogue.NewOver(rpctest.Dial(t), s.Afresh(s.Operator), []rpc.Peer{s.Keeper.Peer()})
		defer c.Close()
		ticket, err := c.Offer(t.Context(), padded)
		s.Must(err)
		if err := c.Send(t.Context(), ticket, padded, s.Code.N); rpc.CodeOf(err) != rpc.Usage || !strings.Contains(err.Error(), "padding") {
			t.Fatalf("the hosts say: %v", err)
		} else if c.Commit(t.Context(), ticket) == nil {
			t.Fatal("the store was committed")
		}

		time.Sleep(time.Duration(s.Deadline))
		f := rig.File{Cid: padded.CID, Data: data}
		withPadding := s.AwaitWhole(f)[s.Code.K-1]
		withPadding.Stop()
		s.AwaitWhole(f, withPadding)
		s.AwaitFile(f)
	})
}

// An altered client can sign any root for a key. With no root, stat and verify read the file.
func TestOnlyItsOwnerTakesANamesRootsForItsFiles(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.EndWait()
		content, err := s.Client.Upload(t.Context(), bytes.NewReader(rig.Random(2*client.MaxPacked)))
		s.Must(err)
		name := s.OpenName("n")
		_, err = name.Apply(t.Context(), client.Change{Object: client.Object{Key: "k", Content: content}})
		s.Must(err)
		for c, want := range map[*client.Client]client.Stored{s.Client: content.Stored(), s.ClientOf(s.Network.Operator()): {CID: content.Stored().CID}} {
			theirs, err := c.OpenName(name.String())
			s.Must(err)
			snapshot, err := theirs.Snapshot(t.Context())
			s.Must(err)
			holdings, _, _, err := snapshot.Holdings(t.Context(), "")
			s.Must(err)
			if !slices.ContainsFunc(holdings, func(h client.Holding) bool { return h.Stored == want }) {
				t.Errorf("want %v among %v", want, holdings)
			}
			if _, report, err := c.StatWorst(t.Context(), holdings); err != nil || report.State != api.FileWhole {
				t.Errorf("the name is %q: %v", report.State, err)
			}
		}
	})
}
