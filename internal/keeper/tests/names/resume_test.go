package names_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// catalogAnswers returns all that depends on whether the catalog can be believed.
func catalogAnswers(s *rig.Swarm) string {
	var version uint64
	latest, nameErr := s.OpenName("n").Snapshot(s.Context())
	if nameErr == nil {
		version = latest.Version()
	}
	names, listErr := s.Client.Names(s.Context())
	_, missErr := s.Client.Stat(s.Context(), client.ContentID{1})
	r := s.AnyStatus()
	operators, err := api.ListOperators.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), rpc.None{})
	s.Must(err)
	charges, _ := json.Marshal(operators)
	return fmt.Sprintf("operators %s\nlatest %d, %v\nnames %v, %v\nunknown ID: %v\nsure %v, lost %v", charges, version, nameErr, names, listErr, missErr, r.Complete, r.CatalogLost)
}

// rollBackBriefly has the keeper's disk go back to before some writes, of which no host has saved a mark. Those of release 0.1.0 do not.
func rollBackBriefly(s *rig.Swarm, writes func()) {
	restore := s.Backup(s.Keeper)
	var memories [][]byte
	for _, h := range s.Hosts {
		memory, err := disk.ReadFile(h.Files(), "memory", 1<<20)
		s.Must(err)
		memories = append(memories, memory)
	}
	writes()
	s.Keeper.Stop()
	for i, h := range s.Hosts {
		h.Stop()
		s.Must(disk.WriteFile(h.Files(), "memory", memories[i]))
		s.Must(disk.WriteFile(h.Files(), "mark", nil))
		s.Start(h)
	}
	restore()
}

// B1432.
func TestAPlainRestartChangesNoAnswer(t *testing.T) {
	t.Parallel()
	settle := func(s *rig.Swarm) { time.Sleep(time.Duration(s.Deadline)) }
	events := []func(*rig.Swarm){
		func(s *rig.Swarm) { // The admin goes on without half of the seats.
			away := s.HostsOfVersions()[:2]
			rig.Stop(away...)
			settle(s)
			s.EndWait()
			s.StartEach(away)
		},
		func(s *rig.Swarm) { s.LoseCatalog() },
		func(s *rig.Swarm) {
			rollBackBriefly(s, func() { _, _ = s.Apply(s.OpenName("other"), s.Change("a", "")) }) // After a loss it is refused.
			s.Start(s.Keeper)
		},
		func(s *rig.Swarm) { s.EndWait() },
		func(s *rig.Swarm) { // A backup is restored, as the runbook says.
			restore := s.Backup(s.Keeper)
			s.Put(10)
			s.Keeper.Stop()
			restore()
			s.Keeper.Restored = true
			s.Start(s.Keeper)
			synctest.Wait() // It reads its settings as it starts.
			s.Keeper.Restored = false
		},
		func(s *rig.Swarm) { s.Revoke(s.Network.Operator().ID()) },
		func(s *rig.Swarm) {
			_, err := api.SetQuota.Do(s.Context(), rpctest.Client(s.T, s.Network.Admin), s.Keeper.Peer(), api.Quota{Operator: s.Operator.ID(), Bytes: 1 << 30})
			s.Must(err)
		},
		func(s *rig.Swarm) {
			_, err := s.OpenName("n").Resume(s.Context())
			s.Must(err)
			s.Write(s.OpenName("n"), rig.Contents{"b": ""})
		},
	}
	for seed := range events {
		simtest.RunNamed(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			s, draw := rig.NewSwarm(t), rand.New(rand.NewPCG(uint64(seed), 0))
			s.Write(s.OpenName("n"), rig.Contents{"a": ""})
			settle(s)
			for _, event := range append([]int{seed}, draw.Perm(len(events))...) {
				events[event](s)
				settle(s)
				before := catalogAnswers(s)
				if s.RestartAndSettle(); catalogAnswers(s) != before {
					t.Fatalf("after event %d:\n%s\nand after a restart:\n%s", event, before, catalogAnswers(s))
				}
			}
		})
	}
}

// B1433.
func TestAHostThatComesLateDoesNotUndoARecovery(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		time.Sleep(s.Deadline.Grace())
		late := s.HostsBut(s.HostsOfVersions()...)[0]
		late.Stop()
		s.RestartAndSettle()
		s.LoseCatalogWithout()
		s.Resume(1)
		s.Start(late)
		time.Sleep(time.Duration(s.Deadline))
		if ended := s.EndWait(); ended.Waiting {
			t.Error("the keepers wanted the admin's word again")
		}
		s.RestartAndSettle()
		wantContents(s, "n", rig.Contents{"a": ""})
	})
}

// B1430. Two draws are the same once in 16 million runs.
func TestAResumeDoesNotTakeTheNumbersOfAForgottenOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var away []*rig.Node
		resumeUnseen := func(key string) uint64 {
			away = s.HostsOfVersions()
			s.AddHosts(s.Code.N)
			s.LoseCatalogWithout(away...)
			s.Resume(0)
			return s.Write(s.OpenName("n"), rig.Contents{key: ""})
		}
		first, second := resumeUnseen("first"), resumeUnseen("second")
		if second == first || max(first, second) <= slot.MaxShortNumber {
			t.Fatalf("versions %d and %d were acknowledged", first, second)
		}
		s.StartEach(away)
		s.AwaitWarning("resumed without forgotten versions")
		s.Await("the name to tell of the first resume", func() bool {
			skipped, _ := s.OpenName("n").Skipped(t.Context())
			return slices.Equal(skipped, []client.VersionRange{{First: first - 1, Last: first}})
		})
		pinned := fmt.Sprint("n@", first)
		if _, err := s.OpenName(pinned).Snapshot(t.Context()); first > second && errors.Is(err, client.ErrVersionInDoubt) {
			_, pinned, _ = strings.Cut(err.Error(), "can be read as ") // The name can still count up to that number.
		}
		wantContents(s, pinned, rig.Contents{"first": ""})
		wantContents(s, "n", rig.Contents{"second": ""})
	})
}

func TestAResumedNameIsFoundWithNoKeeper(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		s.LoseCatalogWithout()
		first := s.Resume(1)
		last := s.Write(s.OpenName("n"), rig.Contents{"b": ""})
		for range 10 { // They share an ID, and past eight the keepers take its entries for rivals.
			s.LoseCatalogWithout()
			last = s.Resume(last)
		}
		s.Write(s.OpenName("n"), rig.Contents{"c": ""})
		wantContents(s, fmt.Sprint("n@", first), rig.Contents{"a": ""})
		s.StopKeeperOnceHostsHaveTheRoster()
		wantWithNoKeeper(s, "", "a b c")
		wantWithNoKeeper(s, fmt.Sprint("@", first), "a")
		wantWithNoKeeper(s, fmt.Sprint("@", last), "a b")
	})
}

// B1431.
func TestANameThatABriefRollbackForgotIsListedAndRemembered(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(1000)
		rollBackBriefly(s, func() { s.Write(s.OpenName("n"), rig.Contents{"a": ""}) })
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		for range 2 {
			if names, err := s.Client.Names(t.Context()); err != nil || len(names) != 1 || !names[0].NeedsResume || names[0].Version != 1 {
				t.Fatalf("the operator's names are %v, %v", names, err)
			}
			s.AwaitWarning("name resume")
			rig.Stop(s.HostsOfVersions()...)
		}
	})
}

// B1580.
func TestAListOfNamesIsAnErrorWhileHostsMayHaveOthers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		time.Sleep(s.Deadline.Grace())
		rig.Stop(s.Keeper)
		rig.Stop(s.HostsBut(s.HostsOfVersions()...)[:s.Code.K]...)
		s.Keeper.Restored = true
		s.Start(s.Keeper)
		s.AwaitNeedsResume("highest version found is 1")
		s.AwaitSure()
		if names, err := s.Client.Names(t.Context()); len(names) != 1 || client.CodeOf(err) != client.Unavailable || errors.Is(err, api.ErrNamesUnsure) {
			t.Errorf("during the recovery the names are %v, %v", names, err)
		}
		s.EndWait()
		if names, err := s.Client.Names(t.Context()); len(names) != 1 || err != nil {
			t.Errorf("after it they are %v, %v", names, err)
		}
	})
}

// B1434.
func TestANameWhoseLatestVersionIsLostCanBeResumed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		s.AddWitnesses()
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		s.AddHosts(2)
		holders := s.HostsOfVersions()
		rig.Stop(holders[1:]...)
		ctx, cancel := context.WithTimeout(t.Context(), s.Deadline.Grace()/2)
		defer cancel()
		if r, err := s.OpenName("n").Resume(ctx); client.CodeOf(err) != client.Unavailable {
			t.Errorf("while the hosts may only be restarting: %+v, %v", r, err)
		}
		time.Sleep(time.Duration(s.Deadline))
		s.Resume(0)
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		wantContents(s, "n", rig.Contents{"a": "1"})
		s.StartEach(holders[1:])
		s.AwaitWarning("resumed without forgotten versions") // B1586
	})
}

func TestAResumePassesOverAVersionThatTooFewHostsHaveShown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		s.AddHosts(2)
		s.LoseCatalogWithout(s.HostsOfVersions()[1:]...)
		s.AwaitNeedsResume("highest version found is 1")
		s.Resume(0)
	})
}

// B902.
// revokeOperator does what the admin's command does.
func revokeOperator(s *rig.Swarm) {
	admin, keys := rpctest.Client(s.T, s.Network.Admin), []identity.ID{s.Operator.ID()}
	s.Revoke(keys...)
	heads, err := api.ListHeads.Do(s.Context(), admin, s.Keeper.Peer(), keys)
	s.Must(err)
	for i := range heads {
		heads[i].Key = keys[0]
	}
	_, err = api.Revoke.Do(s.Context(), admin, s.Keeper.Peer(), identity.Sign(s.Network.Admin, identity.Revocations{Keys: keys, Checkpoints: heads}))
	s.Must(err)
}

func TestAResumeGoesOnFromARevokedKeysVersionOnlyIfItIsNamed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": "the owner's"})
		s.Write(s.OpenName("n"), rig.Contents{"a": "the thief's"})
		revokeOperator(s)
		cfg := clientConfig(s, s.Network.Operator())
		cfg.Succession = new(identity.PassNames(s.Network.Admin, s.Operator.ID(), cfg.Self.ID()))
		s.Operator, s.Client = cfg.Self, openClient(s, cfg, rpctest.Dial(t))
		s.LoseCatalogWithout()
		s.AwaitSure()
		open := func(text string) *client.Name {
			n, err := s.Client.OpenName(text)
			s.Must(err)
			return n
		}
		if r, err := open("n").Resume(t.Context()); client.CodeOf(err) != client.Denied || !strings.Contains(err.Error(), "@2.") {
			t.Fatalf("a resume that names no version: %+v, %v", r, err)
		}
		_, err := open("n@1").Resume(t.Context())
		s.Must(err)
		wantContents(s, open("n").String(), rig.Contents{"a": "the owner's"})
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
		s := rig.NewSwarm(t)
		version := s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		rig.Stop(s.Keeper)
		rig.Stop(s.Hosts[s.Code.K:]...)
		s.Start(s.Keeper)
		time.Sleep(s.Deadline.HeardLately())
		admin := rpctest.Client(t, s.Network.Admin)
		headsOf := func(key identity.ID) ([]identity.Checkpoint, error) {
			return api.ListHeads.Do(t.Context(), admin, s.Keeper.Peer(), []identity.ID{key})
		}
		if heads, err := headsOf(s.Operator.ID()); !errors.Is(err, api.ErrNamesUnsure) {
			t.Fatalf("while most hosts are away: %v, %v", heads, err)
		} else if _, err := headsOf(s.Network.Operator().ID()); err != nil {
			t.Errorf("a key with no names must wait too: %v", err)
		}
		s.StartEach(s.Hosts[s.Code.K:])
		s.Await("the name's head", func() bool {
			heads, _ := headsOf(s.Operator.ID())
			return len(heads) == 1 && heads[0].Number == version
		})
	})
}

// B2010. The name has no checkpoint, so its versions are read by their roots until the new key has gone on from them.
func TestARevocationAfterARestoreVoidsNoVersion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		restore := s.Backup(s.Keeper)
		s.Write(s.OpenName("n"), rig.Contents{"a": "2"})
		s.Write(s.OpenName("n"), rig.Contents{"a": "3"})
		s.Keeper.Stop()
		restore()
		s.Keeper.Restored = true
		s.Start(s.Keeper)
		time.Sleep(time.Duration(s.Deadline))
		name, owner := s.OpenName("n").String(), s.Operator.ID()
		revokeOperator(s)
		s.Operator = s.Network.Operator()
		var highest string
		for _, number := range []string{"1", "2", "3"} {
			_, err := s.OpenName(name + "@" + number).Snapshot(t.Context())
			if !errors.Is(err, client.ErrVersionInDoubt) {
				t.Fatalf("version %s, for which only the revoked key speaks: %v", number, err)
			}
			_, highest, _ = strings.Cut(err.Error(), "can be read as ")
			wantContents(s, highest, rig.Contents{"a": number})
		}

		cfg := clientConfig(s, s.Operator)
		cfg.Succession = new(identity.PassNames(s.Network.Admin, owner, cfg.Self.ID()))
		s.Client = openClient(s, cfg, rpctest.Dial(t))
		s.AwaitSure()
		heir, err := s.Client.OpenName(highest)
		s.Must(err)
		_, err = heir.Resume(t.Context())
		s.Must(err)
		for _, number := range []string{"1", "2", "3"} {
			wantContents(s, name+"@"+number, rig.Contents{"a": number})
		}
		s.StopKeeperOnceHostsHaveTheRoster()
		for _, number := range []string{"1", "2", "3"} {
			pinned, err := s.NewReader(s.Hosts...).OpenName(name + "@" + number)
			s.Must(err)
			if _, err := pinned.Snapshot(t.Context()); err != nil {
				t.Errorf("with no keeper, version %s: %v", number, err)
			}
		}
	})
}

// B902. The successor's versions lie between the numbers that a search from zero asks for first.
func TestASuccessorsVersionIsFoundBeyondARevokedKeysWithNoCheckpoint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		const last = 38
		for i := range last {
			s.Write(s.OpenName("n"), rig.Contents{"a": fmt.Sprint(i)})
		}
		s.Revoke(s.Operator.ID())
		cfg := clientConfig(s, s.Network.Operator())
		cfg.Succession = new(identity.PassNames(s.Network.Admin, s.Operator.ID(), cfg.Self.ID()))
		s.Client = openClient(s, cfg, rpctest.Dial(t))
		heir, err := s.Client.OpenName("n")
		s.Must(err)
		s.Write(heir, rig.Contents{"b": ""})
		s.StopKeeperOnceHostsHaveTheRoster()

		n, err := s.NewReader(s.Hosts...).OpenName(heir.String())
		s.Must(err)
		highest, err := n.Highest(t.Context())
		if s.Must(err); highest.Version() != last+1 {
			t.Errorf("the highest version is %d", highest.Version())
		}
		n, err = s.NewReader(s.Hosts...).OpenName(heir.String() + "@1")
		s.Must(err)
		_, err = n.Snapshot(t.Context())
		s.Must(err)
	})
}

func testAThiefsVersions(t *testing.T, checkpoint bool) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		const last = 70 // more than a reader looks for at once
		for i := range last {
			s.Write(s.OpenName("n"), rig.Contents{"a": fmt.Sprint(i)})
		}
		name, stolen := s.OpenName("n").String(), s.Operator
		read := func(c *client.Client, number int) (*client.Snapshot, error) {
			n, err := c.OpenName(fmt.Sprint(name, "@", number))
			s.Must(err)
			return n.Snapshot(t.Context())
		}
		roots := map[int]string{}
		for _, number := range []int{1, last} {
			version, err := read(s.Client, number)
			s.Must(err)
			roots[number] = version.String()
		}
		if s.Revoke(stolen.ID()); checkpoint {
			revokeOperator(s)
		}
		rival := signVersion(s, stolen, last, slot.VersionRef{Number: last - 1}, "forged")
		later := signVersion(s, stolen, last+1, rival.head.Entry.Ref(), "forged")
		s.Operator = s.Network.Operator()
		s.Client = s.ClientOf(s.Operator)
		f := s.Put(1000)
		holders, id := s.AwaitWhole(f), s.ShelfOf(f, 0).Group
		s.StopKeeperOnceHostsHaveTheRoster()
		for at, v := range []signedVersion{rival, later} {
			op, place := s.ByHand(s.Operator), group.Place{Offset: int64(at+1) << 20, Entry: v.head.Entry}
			offer := api.OfferReply{Ticket: identity.Sign(s.Keeper.Self, api.Ticket{Group: id, Places: group.List{place}, Operator: s.Operator.ID()})}
			for i, h := range holders {
				offer.Hosts = append(offer.Hosts, h.Peer())
				op.Send(offer, v.slots, i)
				shelf := group.ShelfID{Group: id, Index: i}
				_, err := api.Confirm.Do(t.Context(), op.C, h.Peer(), api.Confirmation{Shelf: shelf, Places: group.List{place}})
				s.Must(err)
				_, err = api.SaveCommitNote.Do(t.Context(), op.C, h.Peer(), api.NoteToSave{Shelf: shelf, Offset: place.Offset, Note: slot.SignCommit(stolen, v.head.Root)})
				s.Must(err)
			}
		}

		n, err := s.NewReader(s.Hosts...).OpenName(name)
		s.Must(err)
		highest, err := n.Highest(t.Context())
		if !checkpoint {
			if !errors.Is(err, client.ErrVersionInDoubt) || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("the search for the highest version gives %v, %v", highest, err)
			}
			for _, number := range []int{1, last, last + 1} {
				if version, err := read(s.NewReader(s.Hosts...), number); !errors.Is(err, client.ErrVersionInDoubt) || !strings.Contains(err.Error(), roots[number]) {
					t.Errorf("version %d gives %v, %v", number, version, err)
				}
			}
			return
		}
		if s.Must(err); highest.String() != roots[last] {
			t.Errorf("the highest version is the thief's %d", highest.Version())
		}
		if _, err := read(s.NewReader(s.Hosts...), last+1); !errors.Is(err, client.ErrVersionInDoubt) {
			t.Errorf("the thief's version: %v", err)
		}
		for number, root := range roots {
			version, err := read(s.NewReader(s.Hosts...), number)
			if s.Must(err); version.String() != root {
				t.Errorf("version %d has changed", number)
			}
		}
	})
}

// B1584. An empty catalog counts its generations from the start, so the late host's mark is above all of the new one's.
func TestALateHostThatAloneHeardOfTheLastGenerationsDoesNotUndoARecovery(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		time.Sleep(s.Deadline.Grace())
		late := s.HostsBut(s.HostsOfVersions()...)[0]
		rig.Stop(s.Keeper)
		rig.Stop(s.HostsBut(late)...)
		for range 8 {
			s.RestartAndSettle()
		}
		rig.Stop(s.Keeper, late)
		s.StartEach(s.HostsBut(late))
		s.LoseCatalogWithout()
		s.Resume(1)
		s.RestartAndSettle()
		s.Start(late)
		time.Sleep(time.Duration(s.Deadline))
		wantContents(s, "n", rig.Contents{"a": ""})
	})
}
