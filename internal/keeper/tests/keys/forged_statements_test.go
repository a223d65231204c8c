package keys_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of what a stolen key signs so that its harm outlasts its removal.

// padded is a statement with one more field, which no version knows.
type padded[T identity.Statement] struct {
	statement T
	extra     int // bytes in that field
}

func (padded[T]) Purpose() string { return (*new(T)).Purpose() }

func (p padded[T]) MarshalCBOR() ([]byte, error) {
	const unknownKey = 99
	body := codec.MustMarshal(p.statement)
	body[0]++ // The first byte of a short map counts its pairs.
	return codec.AppendBytes(codec.AppendInt(body, unknownKey), make([]byte, p.extra)), nil
}

func signPadded[T identity.Statement](key *identity.Self, statement T, extra int) identity.Signed[T] {
	return identity.Signed[T](identity.Sign(key, padded[T]{statement, extra}))
}

// A host shows its highest mark when it joins, and before any keeper sends it news. If that
// answer is too long to read, the host is lost to the swarm, and hears no order to untrash.
func TestAPaddedMarkDoesNotCutHostsOffFromTheKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.Keeper.Stop()
		thief := s.Network.Keeper()
		mark := signPadded(thief, group.Mark{Generation: math.MaxUint64}, int(api.Ping.Limit)-1<<10)
		for _, h := range s.Hosts {
			s.Tell(h, api.News{Mark: mark})
		}
		s.RemoveKey(thief)
		s.Start(s.Keeper)
		s.AwaitAllWell(s.F)
	})
}

// The label and the seal share one page, so a seal that fills it leaves no room for the
// longer label that a current keeper would put in place of the thief's.
func TestAPaddedSealDoesNotKeepAShelfFromBeingSignedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		h, id := s.Holders[0], s.ShelfOf(s.F, 0)
		s.AwaitSealed(h, id)
		time.Sleep(s.Deadline.Grace()) // for the group to be indexed
		s.Keeper.Stop()
		thief, d := s.Network.Keeper(), s.Describe(h, id)
		label := group.Label{Mark: group.Mark{Generation: math.MaxUint64}, Shelf: id, Code: s.Code, Host: h.Self.ID()}
		_, err := rig.AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(thief, label))
		s.Must(err)
		seal := group.Seal{Mark: label.Mark, Group: id.Group, Contents: d.Places.Contents()}
		for most, step := 0, 2048; step > 0; step /= 2 { // The last seal to be taken is the longest that can be.
			seal.Mark.Revision++
			order := api.SealOrder{Seal: signPadded(thief, seal, most+step), List: d.Places.Encode()}
			if _, err := rig.AskAsKeeper(s.Swarm, api.SealShelf, h, order); err == nil {
				most += step
			}
		}
		s.RemoveKey(thief)
		s.Start(s.Keeper)
		cert := identity.Sign(s.Keeper.Self, label).Cert
		s.Await("the shelf to be signed again", func() bool {
			d := s.Describe(h, id)
			return d.Seal != nil && bytes.Equal(d.Label.Cert, cert) && bytes.Equal(d.Seal.Cert, cert)
		})
	})
}

// The first host to be heard has a label of a removed key, which gives the group two seats.
func TestALabelOfAnotherCodeKeepsNoFileFromRepairAfterALostCatalog(t *testing.T) {
	t.Parallel()
	for name, withSeal := range map[string]bool{"with the true seal": true, "with no seal": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewStored(t)
			liar, id := s.Spare[0], s.ShelfOf(s.F, 0)
			s.AwaitSealed(s.Holders[0], id)
			d, thief := s.Describe(s.Holders[0], id), s.Network.Keeper()
			if !withSeal {
				d = api.Description{}
			}
			narrow, err := erasure.NewCode(erasure.ReedSolomon, 1, 2)
			s.Must(err)
			d.Label = identity.Sign(thief, group.Label{Mark: s.MarkOf(liar), Shelf: id, Code: narrow, Host: liar.Self.ID(), Assigned: true})
			set, err := s.Network.Set(2, s.Code, s.Deadline, thief.ID()).Open(s.Network.Admin.Network())
			s.Must(err)
			set.EarlierCodes = append(set.EarlierCodes, narrow) // or the label would not count at all
			s.Announce(identity.SignSet(s.Network.Admin, set))
			rig.Stop(s.Keeper)
			rig.Stop(s.Holders...)
			s.ShowOnly(liar, map[group.ShelfID]api.Description{id: d})
			s.LoseCatalog()
			s.AwaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })

			s.Start(s.Holders[2])
			s.Start(s.Holders[3])
			for _, h := range s.Most { // The file can do without these.
				s.ShowOnly(h, nil)
			}
			s.AwaitComplete()
			s.AwaitFile(s.F)
			s.AwaitWhole(s.F)
		})
	}
}

func TestALabelOfAnImpossibleCodeMakesNoGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		liar, thief, id := s.Spare[0], s.Network.Keeper(), group.ShelfID{Group: group.NewID()}
		s.Remove(thief)
		label := group.Label{Shelf: id, Code: erasure.Code{N: -1}, Host: liar.Self.ID()}
		s.ShowOnly(liar, map[group.ShelfID]api.Description{id: {Label: identity.Sign(thief, label)}})
		time.Sleep(2 * time.Duration(s.Deadline))
		s.AwaitAllWell(s.F)
	})
}

// No keeper can read such a list, and the hosts free nothing and hand nothing over while they have it.
func TestListsOfALaterVersionHideNoFileFromALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		id, thief := s.ShelfOf(s.F, 0), s.Network.Keeper()
		s.AwaitSealed(s.Holders[0], id)
		list := s.Describe(s.Holders[0], id).Places
		seal := group.Seal{Mark: group.Mark{Generation: math.MaxUint64}, Group: id.Group, Contents: list.Contents()}
		seal.Contents.Version++
		s.Keeper.Stop()
		for i, h := range s.Holders {
			_, err := rig.AskAsKeeper(s.Swarm, api.SealShelf, h, api.SealOrder{Index: i, Seal: identity.Sign(thief, seal), List: list.Encode()})
			s.Must(err)
		}
		s.RemoveKey(thief)
		s.LoseCatalog()
		s.AwaitAllWell(s.F)
	})
}
