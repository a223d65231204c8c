package catalog_test

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/belief/belieftest"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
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
func (k *keeper) reopenAsReleased(r belief.Record) belief.Generation {
	k.t.Helper()
	k.stop()
	reply, err := k.etcd().Txn(k.t.Context()).Commit()
	must(k.t, err)
	k.writeRaw("n", map[int]any{1: belief.Of(7, r), 2: reply.Header.ClusterId}, nil)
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
	given := belief.Record{Word: belief.Word{State: belief.Given}}
	for name, c := range map[string]struct {
		trace func(*keeper)
		old   belief.Record
		want  belief.History
	}{
		"fewer than k hosts were given up": {giveUp(code.K - 1), given, belief.NeverLost},
		"k hosts were":                     {giveUp(code.K), given, belief.WaitEnded},
		"a group was":                      {editGroup(map[int]any{20: true}, false), given, belief.WaitEnded},
		"files were struck out":            {editGroup(nil, true), given, belief.FilesStruck},
		"it had gone back":                 {giveUp(0), belief.Record{BehindMS: 5}, belief.Rebuilt},
		"it awaited its first word":        {giveUp(0), belief.Record{}, belief.Unrecorded},
		"a later release recorded it":      {giveUp(code.K), belief.Record{History: belief.NeverLost, Word: given.Word}, belief.NeverLost},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := twoKeepers(t)
			admin, _ := identity.NewNetworkKeys()
			_, err := admin.Trust().Adopt(identity.SignSet(admin, identity.Set{Number: 1, Keepers: []identity.ID{{1}}, Members: 1, Code: code, Deadline: a.opts.Deadline}))
			must(t, err)
			a.opts.Trust = admin.Trust()
			c.trace(a)
			if got := belieftest.RecordOf(a.reopenAsReleased(c.old)).History; got != c.want {
				t.Errorf("the history is %d, not %d", got, c.want)
			}
		})
	}
}

// B1585. Release 779d6422 wrote no loss in a head or a generation, and could run beside ba470c3f, which did.
func TestAHeadIsBelievedAfterTheUpgradeJustIfItWasBefore(t *testing.T) {
	const now, earlier = 5, 4 // dates of losses
	none, last, other := belief.Loss{}, belief.Loss{At: group.Mark{Generation: 3}}, belief.Loss{At: group.Mark{Generation: 2}}
	for _, ofGeneration := range []belief.Loss{none, last} {
		t.Run(fmt.Sprint(ofGeneration), func(t *testing.T) {
			heads := map[string]struct {
				history  belief.History
				behindMS int64
				loss     belief.Loss
				believed bool
			}{
				"current":            {belief.Rebuilt, now, none, true},
				"before-any-loss":    {belief.NeverLost, 0, none, false},
				"before-the-last":    {belief.Rebuilt, earlier, none, false},
				"counted-current":    {belief.Rebuilt, now, last, true},
				"counted-earlier":    {belief.Rebuilt, earlier, other, false},
				"behind-but-no-loss": {belief.Rebuilt, earlier, last, ofGeneration == last},
			}
			a, _ := twoKeepers(t)
			version := slot.VersionRef{Number: 9, Root: slot.Hash{9}}
			for label, h := range heads {
				a.writeRaw("v"+string(operator.ID[:])+label, catalog.NameHead{Version: version, Loss: h.loss}, map[int]any{3: h.history, 4: h.behindMS})
			}
			for _, run := range []string{"once", "again, as if it had been cut off before its last write"} {
				g := a.reopenAsReleased(belief.Record{History: belief.Rebuilt, BehindMS: now, LastLoss: ofGeneration})
				for label, want := range heads {
					if head := a.NameHead(slot.Name{Owner: operator.ID, Label: label}); head.Version != version || head.IsLatestIn(g) != want.believed {
						t.Errorf("migrated %s: %s is %+v, and believed: %v", run, label, head, !want.believed)
					}
				}
			}
			must(t, a.RecordLoss(t.Context(), a.Generation().Number, belief.WaitEnded))
			g := a.Generation()
			if believed := a.NamesWith(func(h catalog.NameHead) bool { return h.IsLatestIn(g) }); len(believed) > 0 {
				t.Errorf("after another loss, %v are believed", believed)
			}
		})
	}
}

func TestTheHostsThatAnUpgradedCatalogWasWaitingForAreStillMissed(t *testing.T) {
	a, _ := twoKeepers(t)
	away, lost := identity.ID{4}, group.Mark{Generation: 3, Revision: 1}
	tally := group.Tally{Signed: lost, Complete: lost, Holders: group.Holders{{Host: away, Seats: 1}}}
	g := a.reopenAsReleased(belief.Record{History: belief.Rebuilt, WentBack: true, Wait: belief.Wait{Tally: tally}})
	if !slices.Equal(g.Forgotten(), []identity.ID{away}) {
		t.Errorf("it misses %v", g.Forgotten())
	}
}

func TestACatalogIsMigratedOnlyOnce(t *testing.T) {
	a, _ := twoKeepers(t)
	first := a.reopenAsReleased(belief.Record{History: belief.NeverLost}).Number
	a.stop()
	a.start()
	if a.session(); first == 7 || a.Generation().Number != first {
		t.Errorf("generation 7 was followed by %d and %d", first, a.Generation().Number)
	}
}

// B867. It would write the record again without what it does not know, such as a loss.
func TestAnEarlierReleaseCannotReadAMigratedGeneration(t *testing.T) {
	a, _ := twoKeepers(t)
	a.reopenAsReleased(belief.Record{History: belief.WaitEnded})
	reply, err := a.etcd().Txn(t.Context()).Then(clientv3.OpGet("n")).Commit()
	must(t, err)
	value := reply.Responses[0].GetResponseRange().Kvs[0].Value
	var asReleased struct {
		Generation belief.Generation `cbor:"1,keyasint"`
	}
	wantErr(t, "decoding it", codec.Unmarshal(value[:len(value)-crc32.Size], &asReleased), codec.ErrRequiredField)
}

// The old keepers' clocks were far from this one's. No record is rewritten, since a host that is gone would then count as unheard.
func TestHostsKeepTheirAgesAndOffencesThroughTheUpgrade(t *testing.T) {
	a, b := twoKeepers(t)
	d, then := a.opts.Deadline, time.Now().AddDate(0, -2, 0)
	ago := func(age time.Duration) int64 { return then.Add(-age).UnixMilli() }
	ages := []time.Duration{time.Hour, 30 * time.Hour, -24 * time.Hour}
	for i, age := range ages {
		h := catalog.Host{Num: group.HostNum(i + 1), Peer: rpc.Peer{ID: identity.ID{byte(i + 1)}}, Standing: api.Gone, SinceMS: ago(2 * time.Hour)}
		offences := [4]map[int]int64{{}, {1: judge.DismissAt, 2: ago(age)}, {}, {}}
		a.writeRaw(string([]byte{'h', 0, 0, 0, byte(h.Num)}), h, map[int]any{9: offences, 13: ago(2 * age), 41: ago(age)})
	}
	_, err := a.etcd().Put(t.Context(), "p", catalog.WithChecksum("p", codec.MustMarshal(ago(0))))
	must(t, err)
	a.sync()
	written := a.Mark().Revision
	a.reopenAsReleased(belief.Record{History: belief.NeverLost})
	a.stop()
	a.start()
	for _, k := range []*keeper{a, b} { // One has loaded the migrated catalog, and the other has followed it.
		k.sync()
		for i, age := range ages {
			h, _ := k.Host(group.HostNum(i + 1))
			age, dismissed := max(0, age), age < d.Day()
			if group.FirstInstant.Sub(h.Joined) != 2*age || group.FirstInstant.Sub(h.Invited) != age || h.Revision > written {
				t.Errorf("a host of %v is %+v", age, h)
			}
			if _, is := h.Offences.Dismissal(d, k.Clock()); is != dismissed || h.SentAway != dismissed || h.FailedReadMS != ago(ages[i]) {
				t.Errorf("a host that failed its readers %v ago is %+v", age, h)
			}
		}
	}
}
