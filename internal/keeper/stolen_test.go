package keeper_test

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
		s := newStored(t)
		s.keeper.stop()
		thief := s.network.Keeper()
		mark := signPadded(thief, group.Mark{Generation: math.MaxUint64}, int(api.Ping.Limit)-1<<10)
		for _, h := range s.hosts {
			s.tell(h, api.News{Mark: mark})
		}
		s.removeKey(thief)
		s.start(s.keeper)
		s.awaitAllWell(s.f)
	})
}

// The label and the seal share one page, so a seal that fills it leaves no room for the
// longer label that a current keeper would put in place of the thief's.
func TestAPaddedSealDoesNotKeepAShelfFromBeingSignedAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		h, id := s.holders[0], s.shelfOf(s.f, 0)
		s.awaitSealed(h, id)
		time.Sleep(s.deadline.Grace()) // for the group to be indexed
		s.keeper.stop()
		thief, d := s.network.Keeper(), s.describe(h, id)
		label := group.Label{Mark: group.Mark{Generation: math.MaxUint64}, Shelf: id, Code: s.code, Host: h.self.ID()}
		_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(thief, label))
		s.must(err)
		seal := group.Seal{Mark: label.Mark, Group: id.Group, Contents: d.Places.Contents()}
		for most, step := 0, 2048; step > 0; step /= 2 { // The last seal to be taken is the longest that can be.
			seal.Mark.Revision++
			order := api.SealOrder{Seal: signPadded(thief, seal, most+step), List: d.Places.Encode()}
			if _, err := askAsKeeper(s.swarm, api.SealShelf, h, order); err == nil {
				most += step
			}
		}
		s.removeKey(thief)
		s.start(s.keeper)
		cert := identity.Sign(s.keeper.self, label).Cert
		s.await("the shelf to be signed again", func() bool {
			d := s.describe(h, id)
			return d.Seal != nil && bytes.Equal(d.Label.Cert, cert) && bytes.Equal(d.Seal.Cert, cert)
		})
	})
}

// The first host to be heard has a label of a removed key, which gives the group two seats.
func TestALabelOfAnotherCodeKeepsNoFileFromRepairAfterALostCatalog(t *testing.T) {
	t.Parallel()
	for name, withSeal := range map[string]bool{"with the true seal": true, "with no seal": false} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newStored(t)
			liar, id := s.spare[0], s.shelfOf(s.f, 0)
			s.awaitSealed(s.holders[0], id)
			d, thief := s.describe(s.holders[0], id), s.network.Keeper()
			if !withSeal {
				d = api.Description{}
			}
			narrow, err := erasure.NewCode(erasure.ReedSolomon, 1, 2)
			s.must(err)
			d.Label = identity.Sign(thief, group.Label{Mark: s.markOf(liar), Shelf: id, Code: narrow, Host: liar.self.ID(), Assigned: true})
			set, err := s.network.Set(2, s.code, s.deadline, thief.ID()).Open(s.network.Admin.Network())
			s.must(err)
			set.EarlierCodes = append(set.EarlierCodes, narrow) // or the label would not count at all
			s.announce(identity.SignSet(s.network.Admin, set))
			stop(s.keeper)
			stop(s.holders...)
			s.showOnly(liar, map[group.ShelfID]api.Description{id: d})
			s.loseCatalog()
			s.awaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })

			s.start(s.holders[2])
			s.start(s.holders[3])
			for _, h := range s.most { // The file can do without these.
				s.showOnly(h, nil)
			}
			s.awaitComplete()
			s.awaitFile(s.f)
			s.awaitWhole(s.f)
		})
	}
}

func TestALabelOfAnImpossibleCodeMakesNoGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		liar, thief, id := s.spare[0], s.network.Keeper(), group.ShelfID{Group: group.NewID()}
		s.remove(thief)
		label := group.Label{Shelf: id, Code: erasure.Code{N: -1}, Host: liar.self.ID()}
		s.showOnly(liar, map[group.ShelfID]api.Description{id: {Label: identity.Sign(thief, label)}})
		time.Sleep(2 * time.Duration(s.deadline))
		s.awaitAllWell(s.f)
	})
}

// No keeper can read such a list, and the hosts free nothing and hand nothing over while they have it.
func TestListsOfALaterVersionHideNoFileFromALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		id, thief := s.shelfOf(s.f, 0), s.network.Keeper()
		s.awaitSealed(s.holders[0], id)
		list := s.describe(s.holders[0], id).Places
		seal := group.Seal{Mark: group.Mark{Generation: math.MaxUint64}, Group: id.Group, Contents: list.Contents()}
		seal.Contents.Version++
		s.keeper.stop()
		for i, h := range s.holders {
			_, err := askAsKeeper(s.swarm, api.SealShelf, h, api.SealOrder{Index: i, Seal: identity.Sign(thief, seal), List: list.Encode()})
			s.must(err)
		}
		s.removeKey(thief)
		s.loseCatalog()
		s.awaitAllWell(s.f)
	})
}
