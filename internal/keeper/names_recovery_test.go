package keeper_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// These tests are of what the keepers remember of a loss, and of how an owner goes on after one.

func (s *swarm) restartAndSettle() {
	s.keeper.stop()
	s.start(s.keeper)
	time.Sleep(time.Duration(s.deadline))
}

func (s *swarm) startEach(nodes []*node) {
	for _, n := range nodes {
		s.start(n)
	}
}

func (s *swarm) hostsOfVersions() []*node {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *node) bool { return len(s.noteFilesOf(h)) == 0 })
}

// catalogAnswers returns all that depends on whether the catalog can be believed.
func (s *swarm) catalogAnswers() string {
	var version uint64
	latest, nameErr := s.name("n").Snapshot(s.Context())
	if nameErr == nil {
		version = latest.Version()
	}
	names, listErr := s.client.Names(s.Context())
	_, missErr := s.client.Stat(s.Context(), client.ContentID{1})
	r := s.anyStatus()
	operators, err := api.ListOperators.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), rpc.None{})
	s.must(err)
	charges, _ := json.Marshal(operators)
	return fmt.Sprintf("operators %s\nlatest %d, %v\nnames %v, %v\nunknown ID: %v\nsure %v, lost %v", charges, version, nameErr, names, listErr, missErr, r.Complete, r.CatalogLost)
}

// rollBackBriefly has the keeper's disk go back to before some writes, of which no host has saved a mark. Those of release 0.1.0 do not.
func (s *swarm) rollBackBriefly(writes func()) {
	restore := s.backup(s.keeper)
	var memories [][]byte
	for _, h := range s.hosts {
		memory, err := disk.ReadFile(h.files(), "memory", 1<<20)
		s.must(err)
		memories = append(memories, memory)
	}
	writes()
	s.keeper.stop()
	for i, h := range s.hosts {
		h.stop()
		s.must(disk.WriteFile(h.files(), "memory", memories[i]))
		s.must(disk.WriteFile(h.files(), "mark", nil))
		s.start(h)
	}
	restore()
}

// B1432.
func TestAPlainRestartChangesNoAnswer(t *testing.T) {
	t.Parallel()
	settle := func(s *swarm) { time.Sleep(time.Duration(s.deadline)) }
	events := []func(*swarm){
		func(s *swarm) { // The admin goes on without half of the seats.
			away := s.hostsOfVersions()[:2]
			stop(away...)
			settle(s)
			s.endWait()
			s.startEach(away)
		},
		func(s *swarm) { s.loseCatalog() },
		func(s *swarm) {
			s.rollBackBriefly(func() { _, _ = s.apply(s.name("other"), s.change("a", "")) }) // After a loss it is refused.
			s.start(s.keeper)
		},
		func(s *swarm) { s.endWait() },
		func(s *swarm) { // A backup is restored, as the runbook says.
			restore := s.backup(s.keeper)
			s.put(10)
			s.keeper.stop()
			restore()
			s.keeper.restored = true
			s.start(s.keeper)
			synctest.Wait() // It reads its settings as it starts.
			s.keeper.restored = false
		},
		func(s *swarm) { s.revoke(s.network.Operator().ID()) },
		func(s *swarm) {
			_, err := api.SetQuota.Do(s.Context(), rpctest.Client(s.T, s.network.Admin), s.keeper.peer(), api.Quota{Operator: s.operator.ID(), Bytes: 1 << 30})
			s.must(err)
		},
		func(s *swarm) {
			_, err := s.name("n").Resume(s.Context())
			s.must(err)
			s.write(s.name("n"), contents{"b": ""})
		},
	}
	for seed := range events {
		simtest.RunNamed(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, draw := newSwarm(t), rand.New(rand.NewPCG(uint64(seed), 0))
			s.write(s.name("n"), contents{"a": ""})
			settle(s)
			for _, event := range append([]int{seed}, draw.Perm(len(events))...) {
				events[event](s)
				settle(s)
				before := s.catalogAnswers()
				if s.restartAndSettle(); s.catalogAnswers() != before {
					t.Fatalf("after event %d:\n%s\nand after a restart:\n%s", event, before, s.catalogAnswers())
				}
			}
		})
	}
}

// B1433.
func TestAHostThatComesLateDoesNotUndoARecovery(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		time.Sleep(s.deadline.Grace())
		late := s.hostsBut(s.hostsOfVersions()...)[0]
		late.stop()
		s.restartAndSettle()
		s.loseCatalogWithout()
		s.resume(1)
		s.start(late)
		time.Sleep(time.Duration(s.deadline))
		if ended := s.endWait(); ended.Waiting {
			t.Error("the keepers wanted the admin's word again")
		}
		s.restartAndSettle()
		s.wantContents("n", contents{"a": ""})
	})
}

// B1430. Two draws are the same once in 16 million runs.
func TestAResumeDoesNotTakeTheNumbersOfAForgottenOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var away []*node
		resumeUnseen := func(key string) uint64 {
			away = s.hostsOfVersions()
			s.addHosts(s.code.N)
			s.loseCatalogWithout(away...)
			s.resume(0)
			return s.write(s.name("n"), contents{key: ""})
		}
		first, second := resumeUnseen("first"), resumeUnseen("second")
		if second == first || max(first, second) <= slot.MaxShortNumber {
			t.Fatalf("versions %d and %d were acknowledged", first, second)
		}
		s.startEach(away)
		s.awaitWarning("resumed without forgotten versions")
		s.await("the name to tell of the first resume", func() bool {
			skipped, _ := s.name("n").Skipped(t.Context())
			return slices.Equal(skipped, []client.VersionRange{{First: first - 1, Last: first}})
		})
		pinned := fmt.Sprint("n@", first)
		if _, err := s.name(pinned).Snapshot(t.Context()); first > second && errors.Is(err, client.ErrVersionInDoubt) {
			_, pinned, _ = strings.Cut(err.Error(), "can be read as ") // The name can still count up to that number.
		}
		s.wantContents(pinned, contents{"first": ""})
		s.wantContents("n", contents{"second": ""})
	})
}

func TestAResumedNameIsFoundWithNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		s.loseCatalogWithout()
		first := s.resume(1)
		last := s.write(s.name("n"), contents{"b": ""})
		for range 10 { // They share an ID, and past eight the keepers take its entries for rivals.
			s.loseCatalogWithout()
			last = s.resume(last)
		}
		s.write(s.name("n"), contents{"c": ""})
		s.wantContents(fmt.Sprint("n@", first), contents{"a": ""})
		s.stopKeeperOnceHostsHaveTheRoster()
		s.wantWithNoKeeper("", "a b c")
		s.wantWithNoKeeper(fmt.Sprint("@", first), "a")
		s.wantWithNoKeeper(fmt.Sprint("@", last), "a b")
	})
}

// B1431.
func TestANameThatABriefRollbackForgotIsListedAndRemembered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.put(1000)
		s.rollBackBriefly(func() { s.write(s.name("n"), contents{"a": ""}) })
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		for range 2 {
			if names, err := s.client.Names(t.Context()); err != nil || len(names) != 1 || !names[0].NeedsResume || names[0].Version != 1 {
				t.Fatalf("the operator's names are %v, %v", names, err)
			}
			s.awaitWarning("name resume")
			stop(s.hostsOfVersions()...)
		}
	})
}

// B1580.
func TestAListOfNamesIsAnErrorWhileHostsMayHaveOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		time.Sleep(s.deadline.Grace())
		stop(s.keeper)
		stop(s.hostsBut(s.hostsOfVersions()...)[:s.code.K]...)
		s.keeper.restored = true
		s.start(s.keeper)
		s.awaitNeedsResume("highest version found is 1")
		s.awaitSure()
		if names, err := s.client.Names(t.Context()); len(names) != 1 || client.CodeOf(err) != client.Unavailable || errors.Is(err, api.ErrNamesUnsure) {
			t.Errorf("during the recovery the names are %v, %v", names, err)
		}
		s.endWait()
		if names, err := s.client.Names(t.Context()); len(names) != 1 || err != nil {
			t.Errorf("after it they are %v, %v", names, err)
		}
	})
}

// B1434.
func TestANameWhoseLatestVersionIsLostCanBeResumed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		s.addWitnesses()
		s.write(s.name("n"), contents{"a": "1"})
		s.addHosts(2)
		holders := s.hostsOfVersions()
		stop(holders[1:]...)
		ctx, cancel := context.WithTimeout(t.Context(), s.deadline.Grace()/2)
		defer cancel()
		if r, err := s.name("n").Resume(ctx); client.CodeOf(err) != client.Unavailable {
			t.Errorf("while the hosts may only be restarting: %+v, %v", r, err)
		}
		time.Sleep(time.Duration(s.deadline))
		s.resume(0)
		s.write(s.name("n"), contents{"a": "1"})
		s.wantContents("n", contents{"a": "1"})
		s.startEach(holders[1:])
		s.awaitWarning("resumed without forgotten versions") // B1586
	})
}

func TestAResumePassesOverAVersionThatTooFewHostsHaveShown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": "1"})
		s.addHosts(2)
		s.loseCatalogWithout(s.hostsOfVersions()[1:]...)
		s.awaitNeedsResume("highest version found is 1")
		s.resume(0)
	})
}

// B902.
// revokeOperator does what the admin's command does.
func (s *swarm) revokeOperator() {
	admin, keys := rpctest.Client(s.T, s.network.Admin), []identity.ID{s.operator.ID()}
	s.revoke(keys...)
	heads, err := api.ListHeads.Do(s.Context(), admin, s.keeper.peer(), keys)
	s.must(err)
	for i := range heads {
		heads[i].Key = keys[0]
	}
	_, err = api.Revoke.Do(s.Context(), admin, s.keeper.peer(), identity.Sign(s.network.Admin, identity.Revocations{Keys: keys, Checkpoints: heads}))
	s.must(err)
}

func TestAResumeGoesOnFromARevokedKeysVersionOnlyIfItIsNamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": "the owner's"})
		s.write(s.name("n"), contents{"a": "the thief's"})
		s.revokeOperator()
		cfg := s.clientConfig(s.network.Operator())
		cfg.Succession = new(identity.PassNames(s.network.Admin, s.operator.ID(), cfg.Self.ID()))
		s.operator, s.client = cfg.Self, s.openClient(cfg, rpctest.Dial(t))
		s.loseCatalogWithout()
		s.awaitSure()
		open := func(text string) *client.Name {
			n, err := s.client.OpenName(text)
			s.must(err)
			return n
		}
		if r, err := open("n").Resume(t.Context()); client.CodeOf(err) != client.Denied || !strings.Contains(err.Error(), "@2.") {
			t.Fatalf("a resume that names no version: %+v, %v", r, err)
		}
		_, err := open("n@1").Resume(t.Context())
		s.must(err)
		s.wantContents(open("n").String(), contents{"a": "the owner's"})
	})
}

// B902. The versions' hosts stand for the thief's, who take them whatever they have heard of its key.
func TestAVersionThatAKeySignedAfterItsRevocationIsNotRead(t *testing.T) {
	testAThiefsVersions(t, true)
}

func TestSuchAVersionIsNotReadThoughTheNameHasNoCheckpoint(t *testing.T) {
	testAThiefsVersions(t, false)
}

// B902. The name would get no checkpoint.
func TestAKeeperThatHasJustRestartedLeavesNoNameOutOfARevocation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		version := s.write(s.name("n"), contents{"a": ""})
		stop(s.keeper)
		stop(s.hosts[s.code.K:]...)
		s.start(s.keeper)
		time.Sleep(s.deadline.HeardLately())
		admin := rpctest.Client(t, s.network.Admin)
		headsOf := func(key identity.ID) ([]identity.Checkpoint, error) {
			return api.ListHeads.Do(t.Context(), admin, s.keeper.peer(), []identity.ID{key})
		}
		if heads, err := headsOf(s.operator.ID()); !errors.Is(err, api.ErrNamesUnsure) {
			t.Fatalf("while most hosts are away: %v, %v", heads, err)
		} else if _, err := headsOf(s.network.Operator().ID()); err != nil {
			t.Errorf("a key with no names must wait too: %v", err)
		}
		s.startEach(s.hosts[s.code.K:])
		s.await("the name's head", func() bool {
			heads, _ := headsOf(s.operator.ID())
			return len(heads) == 1 && heads[0].Number == version
		})
	})
}

// B2010. The name has no checkpoint, so its versions are read by their roots until the new key has gone on from them.
func TestARevocationAfterARestoreVoidsNoVersion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": "1"})
		restore := s.backup(s.keeper)
		s.write(s.name("n"), contents{"a": "2"})
		s.write(s.name("n"), contents{"a": "3"})
		s.keeper.stop()
		restore()
		s.keeper.restored = true
		s.start(s.keeper)
		time.Sleep(time.Duration(s.deadline))
		name, owner := s.name("n").String(), s.operator.ID()
		s.revokeOperator()
		s.operator = s.network.Operator()
		var highest string
		for _, number := range []string{"1", "2", "3"} {
			_, err := s.name(name + "@" + number).Snapshot(t.Context())
			if !errors.Is(err, client.ErrVersionInDoubt) {
				t.Fatalf("version %s, for which only the revoked key speaks: %v", number, err)
			}
			_, highest, _ = strings.Cut(err.Error(), "can be read as ")
			s.wantContents(highest, contents{"a": number})
		}

		cfg := s.clientConfig(s.operator)
		cfg.Succession = new(identity.PassNames(s.network.Admin, owner, cfg.Self.ID()))
		s.client = s.openClient(cfg, rpctest.Dial(t))
		s.awaitSure()
		heir, err := s.client.OpenName(highest)
		s.must(err)
		_, err = heir.Resume(t.Context())
		s.must(err)
		for _, number := range []string{"1", "2", "3"} {
			s.wantContents(name+"@"+number, contents{"a": number})
		}
		s.stopKeeperOnceHostsHaveTheRoster()
		for _, number := range []string{"1", "2", "3"} {
			pinned, err := s.newReader(s.hosts...).OpenName(name + "@" + number)
			s.must(err)
			if _, err := pinned.Snapshot(t.Context()); err != nil {
				t.Errorf("with no keeper, version %s: %v", number, err)
			}
		}
	})
}

// B902. The successor's versions lie between the numbers that a search from zero asks for first.
func TestASuccessorsVersionIsFoundBeyondARevokedKeysWithNoCheckpoint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		const last = 38
		for i := range last {
			s.write(s.name("n"), contents{"a": fmt.Sprint(i)})
		}
		s.revoke(s.operator.ID())
		cfg := s.clientConfig(s.network.Operator())
		cfg.Succession = new(identity.PassNames(s.network.Admin, s.operator.ID(), cfg.Self.ID()))
		s.client = s.openClient(cfg, rpctest.Dial(t))
		heir, err := s.client.OpenName("n")
		s.must(err)
		s.write(heir, contents{"b": ""})
		s.stopKeeperOnceHostsHaveTheRoster()

		n, err := s.newReader(s.hosts...).OpenName(heir.String())
		s.must(err)
		highest, err := n.Highest(t.Context())
		if s.must(err); highest.Version() != last+1 {
			t.Errorf("the highest version is %d", highest.Version())
		}
		n, err = s.newReader(s.hosts...).OpenName(heir.String() + "@1")
		s.must(err)
		_, err = n.Snapshot(t.Context())
		s.must(err)
	})
}

func testAThiefsVersions(t *testing.T, checkpoint bool) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		const last = 70 // more than a reader looks for at once
		for i := range last {
			s.write(s.name("n"), contents{"a": fmt.Sprint(i)})
		}
		name, stolen := s.name("n").String(), s.operator
		read := func(c *client.Client, number int) (*client.Snapshot, error) {
			n, err := c.OpenName(fmt.Sprint(name, "@", number))
			s.must(err)
			return n.Snapshot(t.Context())
		}
		roots := map[int]string{}
		for _, number := range []int{1, last} {
			version, err := read(s.client, number)
			s.must(err)
			roots[number] = version.String()
		}
		if s.revoke(stolen.ID()); checkpoint {
			s.revokeOperator()
		}
		rival := s.signVersion(stolen, last, slot.VersionRef{Number: last - 1}, "forged")
		later := s.signVersion(stolen, last+1, rival.head.Entry.Ref(), "forged")
		s.operator = s.network.Operator()
		s.client = s.clientOf(s.operator)
		f := s.put(1000)
		holders, id := s.awaitWhole(f), s.shelfOf(f, 0).Group
		s.stopKeeperOnceHostsHaveTheRoster()
		for at, v := range []signedVersion{rival, later} {
			op, place := s.byHand(s.operator), group.Place{Offset: int64(at+1) << 20, Entry: v.head.Entry}
			offer := api.OfferReply{Ticket: identity.Sign(s.keeper.self, api.Ticket{Group: id, Places: group.List{place}, Operator: s.operator.ID()})}
			for i, h := range holders {
				offer.Hosts = append(offer.Hosts, h.peer())
				op.send(offer, v.slots, i)
				shelf := group.ShelfID{Group: id, Index: i}
				_, err := api.Confirm.Do(t.Context(), op.c, h.peer(), api.Confirmation{Shelf: shelf, Places: group.List{place}})
				s.must(err)
				_, err = api.SaveCommitNote.Do(t.Context(), op.c, h.peer(), api.NoteToSave{Shelf: shelf, Offset: place.Offset, Note: slot.SignCommit(stolen, v.head.Root)})
				s.must(err)
			}
		}

		n, err := s.newReader(s.hosts...).OpenName(name)
		s.must(err)
		highest, err := n.Highest(t.Context())
		if !checkpoint {
			if !errors.Is(err, client.ErrVersionInDoubt) || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("the search for the highest version gives %v, %v", highest, err)
			}
			for _, number := range []int{1, last, last + 1} {
				if version, err := read(s.newReader(s.hosts...), number); !errors.Is(err, client.ErrVersionInDoubt) || !strings.Contains(err.Error(), roots[number]) {
					t.Errorf("version %d gives %v, %v", number, version, err)
				}
			}
			return
		}
		if s.must(err); highest.String() != roots[last] {
			t.Errorf("the highest version is the thief's %d", highest.Version())
		}
		if _, err := read(s.newReader(s.hosts...), last+1); !errors.Is(err, client.ErrVersionInDoubt) {
			t.Errorf("the thief's version: %v", err)
		}
		for number, root := range roots {
			version, err := read(s.newReader(s.hosts...), number)
			if s.must(err); version.String() != root {
				t.Errorf("version %d has changed", number)
			}
		}
	})
}

// B1584. An empty catalog counts its generations from the start, so the late host's mark is above all of the new one's.
func TestALateHostThatAloneHeardOfTheLastGenerationsDoesNotUndoARecovery(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		time.Sleep(s.deadline.Grace())
		late := s.hostsBut(s.hostsOfVersions()...)[0]
		stop(s.keeper)
		stop(s.hostsBut(late)...)
		for range 8 {
			s.restartAndSettle()
		}
		stop(s.keeper, late)
		s.startEach(s.hostsBut(late))
		s.loseCatalogWithout()
		s.resume(1)
		s.restartAndSettle()
		s.start(late)
		time.Sleep(time.Duration(s.deadline))
		s.wantContents("n", contents{"a": ""})
	})
}
