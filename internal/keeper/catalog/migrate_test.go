package catalog_test

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// writeRaw puts a record in etcd, with more keys than its type has.
func (k *keeper) writeRaw(key string, record any, more map[int]any) {
	k.t.Helper()
	var fields map[int]any
	must(k.t, codec.Unmarshal(codec.MustMarshal(record), &fields))
	for number, value := range more {
		fields[number] = value
	}
	_, err := k.etcd().Txn(k.t.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(fields)))).Commit()
	must(k.t, err)
}

// reopenAsReleased leaves a generation as the releases up to ba470c3f did, with no format, and starts the keeper on it.
func (k *keeper) reopenAsReleased(g catalog.Generation) catalog.Generation {
	k.t.Helper()
	k.stop()
	reply, err := k.etcd().Txn(k.t.Context()).Commit()
	must(k.t, err)
	g.Number = 7
	k.writeRaw("n", map[int]any{1: g, 2: reply.Header.ClusterId}, nil)
	k.start()
	k.session()
	return k.Generation()
}

func TestTheHistoryOfAnUpgradedCatalogFollowsFromItsTraces(t *testing.T) {
	editGroup := func(more map[int]any, struck bool) func(*keeper) {
		return func(a *keeper) {
			rec := *a.open()
			rec.Struck = struck
			a.writeRaw("g"+string(rec.ID[:]), rec, more)
		}
	}
	giveUp := func(hosts int) func(*keeper) {
		return func(a *keeper) {
			for i := range byte(hosts) {
				h, err := a.AddHost(a.t.Context(), catalog.Host{Peer: rpc.Peer{ID: identity.ID{i + 1}}})
				must(a.t, err)
				a.writeRaw(string([]byte{'h', 0, 0, 0, byte(h.Num)}), h, map[int]any{25: true})
			}
		}
	}
	given := catalog.Generation{Word: catalog.Word{State: catalog.Given}}
	for name, c := range map[string]struct {
		trace func(*keeper)
		old   catalog.Generation
		want  catalog.History
	}{
		"fewer than k hosts were given up": {giveUp(code.K - 1), given, catalog.NeverLost},
		"k hosts were":                     {giveUp(code.K), given, catalog.WaitEnded},
		"a group was":                      {editGroup(map[int]any{20: true}, false), given, catalog.WaitEnded},
		"files were struck out":            {editGroup(nil, true), given, catalog.FilesStruck},
		"it had gone back":                 {giveUp(0), catalog.Generation{BehindMS: 5}, catalog.Rebuilt},
		"it awaited its first word":        {giveUp(0), catalog.Generation{}, catalog.Unrecorded},
		"a later release recorded it":      {giveUp(code.K), catalog.Generation{History: catalog.NeverLost, Word: given.Word}, catalog.NeverLost},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := twoKeepers(t)
			admin, _ := identity.NewNetworkKeys()
			_, err := admin.Trust().Adopt(identity.SignSet(admin, identity.Set{Number: 1, Keepers: []identity.ID{{1}}, Members: 1, Code: code, Deadline: a.opts.Deadline}))
			must(t, err)
			a.opts.Trust = admin.Trust()
			c.trace(a)
			if got := a.reopenAsReleased(c.old).History; got != c.want {
				t.Errorf("the history is %d, not %d", got, c.want)
			}
		})
	}
}

// B1585. Release 779d6422 wrote no loss in a head or a generation, and could run beside ba470c3f, which did.
func TestAHeadIsBelievedAfterTheUpgradeJustIfItWasBefore(t *testing.T) {
	const now, earlier = 5, 4 // dates of losses
	none, last, other := catalog.Loss{}, catalog.Loss{At: group.Mark{Generation: 3}}, catalog.Loss{At: group.Mark{Generation: 2}}
	for _, ofGeneration := range []catalog.Loss{none, last} {
		t.Run(fmt.Sprint(ofGeneration), func(t *testing.T) {
			heads := map[string]struct {
				history  catalog.History
				behindMS int64
				loss     catalog.Loss
				believed bool
			}{
				"current":            {catalog.Rebuilt, now, none, true},
				"before-any-loss":    {catalog.NeverLost, 0, none, false},
				"before-the-last":    {catalog.Rebuilt, earlier, none, false},
				"counted-current":    {catalog.Rebuilt, now, last, true},
				"counted-earlier":    {catalog.Rebuilt, earlier, other, false},
				"behind-but-no-loss": {catalog.Rebuilt, earlier, last, ofGeneration == last},
			}
			a, _ := twoKeepers(t)
			version := slot.VersionRef{Number: 9, Root: slot.Hash{9}}
			for label, h := range heads {
				a.writeRaw("v"+string(operator.ID[:])+label, catalog.NameHead{Version: version, Loss: h.loss}, map[int]any{3: h.history, 4: h.behindMS})
			}
			for _, run := range []string{"once", "again, as if it had been cut off before its last write"} {
				g := a.reopenAsReleased(catalog.Generation{History: catalog.Rebuilt, BehindMS: now, LastLoss: ofGeneration})
				for label, want := range heads {
					if head := a.NameHead(slot.Name{Owner: operator.ID, Label: label}); head.Version != version || g.VouchesFor(head) != want.believed {
						t.Errorf("migrated %s: %s is %+v, and believed: %v", run, label, head, !want.believed)
					}
				}
			}
			must(t, a.RecordLoss(t.Context(), a.Generation().Number, catalog.WaitEnded))
			if believed := a.NamesWith(a.Generation().VouchesFor); len(believed) > 0 {
				t.Errorf("after another loss, %v are believed", believed)
			}
		})
	}
}

func TestTheHostsThatAnUpgradedCatalogWasWaitingForAreStillMissed(t *testing.T) {
	a, _ := twoKeepers(t)
	away, lost := identity.ID{4}, group.Mark{Generation: 3, Revision: 1}
	tally := group.Tally{Signed: lost, Complete: lost, Holders: group.Holders{{Host: away, Seats: 1}}}
	g := a.reopenAsReleased(catalog.Generation{History: catalog.Rebuilt, WentBack: true, Wait: catalog.Wait{Tally: tally}})
	if !slices.Equal(g.Forgotten, []identity.ID{away}) {
		t.Errorf("it misses %v", g.Forgotten)
	}
}

func TestACatalogIsMigratedOnlyOnce(t *testing.T) {
	a, _ := twoKeepers(t)
	first := a.reopenAsReleased(catalog.Generation{History: catalog.NeverLost}).Number
	a.stop()
	a.start()
	if a.session(); first == 7 || a.Generation().Number != first {
		t.Errorf("generation 7 was followed by %d and %d", first, a.Generation().Number)
	}
}

// B867. It would write the record again without what it does not know, such as a loss.
func TestAnEarlierReleaseCannotReadAMigratedGeneration(t *testing.T) {
	a, _ := twoKeepers(t)
	a.reopenAsReleased(catalog.Generation{History: catalog.WaitEnded})
	reply, err := a.etcd().Txn(t.Context()).Then(clientv3.OpGet("n")).Commit()
	must(t, err)
	value := reply.Responses[0].GetResponseRange().Kvs[0].Value
	var asReleased struct {
		Generation catalog.Generation `cbor:"1,keyasint"`
	}
	wantErr(t, "decoding it", codec.Unmarshal(value[:len(value)-crc32.Size], &asReleased), codec.ErrRequiredField)
}
