package keeper_test

import (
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
		s.revokeOperator()
		cfg := s.clientConfig(s.network.Operator())
		cfg.Succession = new(identity.PassNames(s.network.Admin, s.operator.ID(), cfg.Self.ID()))
		name, err := s.openClient(cfg, rpctest.Dial(t)).OpenName("n")
		s.must(err)
		if r, err := name.Resume(t.Context()); client.CodeOf(err) != client.Denied {
			t.Errorf("the resume gave %+v, %v", r, err)
		}
	})
}
