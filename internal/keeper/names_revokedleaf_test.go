package keeper_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2660. No version is whole, so only the damaged one's signer can stop the resume.
func TestAResumeRefusesARevokedKeysOnlyVersionThoughItHasLostALeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), numbered(""))
		s.loseLeafOf("n", "0000")
		name := s.replaceOperator()("n")
		if r, err := name.Resume(t.Context()); client.CodeOf(err) != client.Denied {
			t.Errorf("the resume gave %+v, %v", r, err)
		}
	})
}

// B2660
func TestAResumeFromADamagedVersionTakesNothingFromOneThatWasRejected(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), contents{"a": "the owner's"})
		s.write(s.name("n"), contents{"0": "the thief's"})
		s.loseCatalogWithout()
		s.awaitSure()
		open := s.replaceOperator()
		resumeFrom := func(number uint64) uint64 {
			r, err := open(fmt.Sprint("n@", number)).Resume(t.Context())
			s.must(err)
			return r.Version
		}
		resumed, name := resumeFrom(1), open("n")
		holdings, _, _, err := s.snapshotOf(name.String()).Holdings(t.Context(), "")
		s.must(err)
		version := holdings[slices.IndexFunc(holdings, func(h client.Holding) bool { return h.Key == "" })]
		entry := s.whereabouts(file{cid: version.CID}).Locations[0].Place.Entry
		s.write(name, contents{"b": "the owner's"})
		s.write(name, numbered(""))
		s.spoilSlots(entry) // The next version has that root too, as its parent's.
		s.spoilSlots(entry)
		s.loseLeafOf(name.String(), "0000")

		resumeFrom(resumed + 2)
		if _, err := s.snapshotOf(name.String()).Stat(t.Context(), "0"); client.CodeOf(err) != client.NotFound {
			t.Errorf("the thief's key gives %v", err)
		}
	})
}

// replaceOperator revokes the operator's key, and passes its names to a new one. open gives that key a new client, with nothing in memory.
func (s *swarm) replaceOperator() (open func(name string) *client.Name) {
	s.revokeOperator()
	cfg := s.clientConfig(s.network.Operator())
	cfg.Succession = new(identity.PassNames(s.network.Admin, s.operator.ID(), cfg.Self.ID()))
	return func(text string) *client.Name {
		s.operator, s.client = cfg.Self, s.openClient(cfg, rpctest.Dial(s.T))
		name, err := s.client.OpenName(text)
		s.must(err)
		return name
	}
}
