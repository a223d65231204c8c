package names_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of a name "n" whose writers fail in mid-commit, or whose catalog is lost.

type signedVersion struct {
	head  slot.Head
	slots [][]byte
}

// signVersion makes a version that has empty files under some sorted keys.
func signVersion(s *rig.Swarm, signer *identity.Self, number uint64, parent slot.VersionRef, keys ...listing.Key) signedVersion {
	var record listing.Record
	for _, key := range keys {
		record.Changes = append(record.Changes, listing.Row{Key: key})
	}
	return signBytes(s, signer, number, parent, listing.EncodeVersion(record, nil))
}

func signBytes(s *rig.Swarm, signer *identity.Self, number uint64, parent slot.VersionRef, data []byte) signedVersion {
	statement := slot.Name{Owner: s.Operator.ID(), Label: "n"}.Version(number)
	statement.Parent = parent
	slots := make([][]byte, s.Code.N)
	head, err := slot.EncodeVersion(signer, statement, s.Code, bytes.NewReader(data), int64(len(data)), slot.AsBlocks(s.Code, func(blocks [][]byte) error {
		for i, block := range blocks {
			slots[i] = slices.Clone(block)
		}
		return nil
	}))
	s.Must(err)
	for i := range slots {
		slots[i] = append(head.Encode(), slots[i]...)
	}
	return signedVersion{head, slots}
}

func offerVersion(s *rig.Swarm, operator *identity.Self, v signedVersion) (api.OfferReply, error) {
	return s.ByHand(operator).TryOffer(api.OfferRequest{Files: []slot.Entry{v.head.Entry}, Advance: &api.Advance{Head: v.head.Encode(), Writer: 1}})
}

// leaveUncommitted is sendUncommitted for a name that was never resumed, and waits until the version is listed.
func leaveUncommitted(s *rig.Swarm, keys ...listing.Key) signedVersion {
	v := sendUncommitted(s, keys...)
	s.AwaitStatus("the version to be listed", func(r api.SwarmReport) bool { return r.Files == int64(v.head.Param) })
	return v
}

// sendUncommitted has hosts keep the next version, as if its writer had died before the commit.
func sendUncommitted(s *rig.Swarm, keys ...listing.Key) signedVersion {
	op := s.ByHand(s.Operator)
	state, err := api.ReadName.Do(s.Context(), op.C, s.Keeper.Peer(), api.NameRequest{Name: slot.Name{Owner: s.Operator.ID(), Label: "n"}, ToWrite: true})
	s.Must(err)
	v := signVersion(s, s.Operator, state.Head.Number+1, state.Head, keys...)
	offer, err := offerVersion(s, s.Operator, v)
	s.Must(err)
	op.Send(offer, v.slots, 0, 1, 2)
	s.FailToCommit(offer)
	op.Abandon(offer)
	return v
}

func TestAVersionThatWasNeverCommittedIsNeverRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		s.Write(n, rig.Contents{"a": ""})
		leaveUncommitted(s, "a", "loser")
		s.Keeper.Stop()
		s.Start(s.Keeper)
		wantContents(s, "n", rig.Contents{"a": ""})
		s.Write(n, rig.Contents{"b": ""})
		s.Write(n, rig.Contents{"c": ""})
		wantContents(s, "n@2", rig.Contents{"a": "", "b": ""})
		s.LoseCatalogWithout()
		wantContents(s, "n@2", rig.Contents{"a": "", "b": ""})
	})
}

// spoiledConn calls spoil with each answer, and breaks instead of delivering it if that says so.
type spoiledConn struct {
	net.Conn
	spoil func() bool
}

func (c spoiledConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.spoil() {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return n, err
}

func TestAWriteWhoseCommitSucceededUnheardIsNotMadeAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		other := s.OpenName("n")
		s.Must(other.Create(t.Context()))
		var spoiled atomic.Bool
		spoil := func() bool {
			if now, err := other.Snapshot(t.Context()); err != nil || now.Version() != 2 || spoiled.Swap(true) {
				return false
			}
			_, err := s.Apply(other, s.Change("lock", "second"))
			return err == nil
		}
		c := openClient(s, clientConfig(s, s.Operator), func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := rpctest.Dial(t)(ctx, network, addr)
			if err == nil && addr == s.Keeper.Addr {
				conn = spoiledConn{conn, spoil}
			}
			return conn, err
		})
		n, err := c.OpenName("n")
		s.Must(err)
		first := s.Change("lock", "first")
		first.If = client.IfAbsent
		if version, err := s.Apply(n, first); err != nil || version != 2 || !spoiled.Load() {
			t.Errorf("version %d, %v; an answer was lost: %v", version, err, spoiled.Load())
		}
		wantContents(s, "n", rig.Contents{"lock": "second"})
	})
}

func TestANameIsUnavailableAfterALossUntilItIsResumed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		s.Write(n, rig.Contents{"a": "1"})
		s.Write(n, rig.Contents{"b": "2"})
		s.LoseCatalogWithout()
		s.AwaitNeedsResume("highest version found is 2")
		if _, err := s.Apply(n, s.Change("refused", "")); !errors.Is(err, client.ErrCatalogLost) {
			t.Errorf("a write before the resume: %v", err)
		}
		if names, err := s.Client.Names(t.Context()); err != nil || len(names) != 1 || names[0].Label != "n" || names[0].Version != 2 || !names[0].NeedsResume {
			t.Errorf("the operator's names are %v, %v", names, err)
		}
		s.Resume(2)
		last := s.Write(n, rig.Contents{"c": "3"})
		s.LoseCatalogWithout()
		s.AwaitNeedsResume(fmt.Sprint("highest version found is ", last))
		s.Resume(last)
		wantContents(s, "n", rig.Contents{"a": "1", "b": "2", "c": "3"})
		if skipped, err := n.Skipped(t.Context()); err != nil || skipped != nil {
			t.Errorf("skipped %v, %v", skipped, err)
		}
	})
}

// B900. No host has heard that the catalog came further than the copy.
func TestAKeeperWhoseDiskLacksOnlyTheLatestVersionDoesNotGiveTheOneBefore(t *testing.T) {
	for _, latest := range []uint64{1, 2} {
		t.Run(fmt.Sprint("version ", latest), func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewSwarm(t)
				n := s.OpenName("n")
				if s.Put(1000); latest > 1 {
					s.Must(n.Create(t.Context()))
				}
				restore := s.Backup(s.Keeper)
				s.Write(n, rig.Contents{"a": ""})
				s.Keeper.Stop()
				restore()
				s.Start(s.Keeper)
				s.AwaitNeedsResume(fmt.Sprint("highest version found is ", latest))
				s.Resume(latest)
				wantContents(s, "n", rig.Contents{"a": ""})
			})
		})
	}
}

func TestAKeeperWithAnOldDiskNeverGivesAnOldHead(t *testing.T) {
	for name, restarts := range map[string]bool{"copied while it was stopped": true, "copied a moment ago": false} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewSwarm(t)
				n := s.OpenName("n")
				s.Write(n, rig.Contents{"a": ""})
				restore := s.Backup(s.Keeper)
				if restarts {
					s.Keeper.Stop()
					s.Start(s.Keeper)
				}
				s.Write(n, rig.Contents{"b": ""})
				s.Write(n, rig.Contents{"c": ""})
				s.Keeper.Stop()
				restore()
				s.Start(s.Keeper)
				s.AwaitNeedsResume("highest version found is 3")
				s.Resume(3)
				wantContents(s, "n", rig.Contents{"a": "", "b": "", "c": ""})
			})
		})
	}
}

// B901.
func TestAResumeGoesOnFromTheRivalThatWasAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		leaveUncommitted(s, "a", "both", "loser")
		s.Write(s.OpenName("n"), rig.Contents{"both": "acknowledged"})
		s.LoseCatalogWithout()
		wantContents(s, "n@2", rig.Contents{"a": "", "both": "acknowledged"})
		s.Resume(2)
		wantContents(s, "n", rig.Contents{"a": "", "both": "acknowledged"})
	})
}

// B2256
func TestAHostThatStallsHidesNoNameWhoseWritesHaveFailed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for _, h := range slices.Clone(s.Hosts[:len(s.Hosts)-s.Code.N+1]) { // One of these is in every group.
			api.ShowCommitNotes.Handle(s.PutFrontOn(h).Server, func(ctx context.Context, _ rpc.Caller, _ api.NotesWanted) ([]slot.CommitNote, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}
		time.Sleep(s.Deadline.Grace())
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		for i := range 30 {
			sendUncommitted(s, "a", listing.Key(fmt.Sprint("b", i)))
			s.AwaitStatus("the version to be listed", func(r api.SwarmReport) bool { return r.Files == int64(i+2) })
		}
		s.RestartAndSettle()
		wantContents(s, "n", rig.Contents{"a": "1"})
	})
}

// B2255
func TestAResumeKeepsTheBytesOfAVersionThatOnlyOneHostProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		var resumed atomic.Bool
		for _, h := range slices.Clone(s.Hosts) {
			front := s.PutFrontOn(h)
			api.SealShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, o api.SealOrder) (rpc.None, error) {
				if !resumed.Load() {
					return rpc.None{}, errors.New("not yet") // A seal frees what was never proved.
				}
				return api.SealShelf.Do(ctx, front.Client, front.Real, o)
			})
		}
		time.Sleep(s.Deadline.Grace())
		s.Put(1000) // so that every shelf of the group gets its seat back
		op, packed := s.ByHand(s.Operator), []byte("cut off")
		row := listing.Row{Key: "a", Extents: []listing.Extent{{Length: int64(len(packed)), Packed: merkle.Sum(packed)}}}
		v := signBytes(s, s.Operator, 1, slot.VersionRef{}, listing.EncodeVersion(listing.Record{Changes: []listing.Row{row}}, packed))
		offer, err := offerVersion(s, s.Operator, v)
		s.Must(err)
		op.Send(offer, v.slots, 0, 1, 2)
		challenge := api.Challenge{Shelf: group.ShelfID{Group: offer.ID.Group}, Offsets: []int64{offer.ID.Offset}}
		_, err = api.Prove.Do(s.Context(), s.ByHand(s.Keeper.Self).C, offer.Hosts[0], challenge)
		s.Must(err)
		s.LoseCatalogWithout()
		s.Resume(1)
		resumed.Store(true)
		time.Sleep(time.Duration(s.Deadline))
		wantContents(s, "n", rig.Contents{"a": "cut off"})
	})
}

func TestAResumeKeepsTheKeysOfBothRivalsIfEveryCommitNoteIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Write(s.OpenName("n"), rig.Contents{"a": ""})
		loser := leaveUncommitted(s, "a", "loser")
		s.Write(s.OpenName("n"), rig.Contents{"winner": "acknowledged"})
		for _, h := range s.Hosts {
			for _, name := range s.NoteFilesOf(h) {
				s.Must(h.Files().Remove(name))
			}
		}
		s.LoseCatalogWithout()
		choice := fmt.Sprintf("@2.%.16s", loser.head.Root)
		if _, err := s.OpenName("n@2").Snapshot(t.Context()); client.CodeOf(err) != client.Unavailable || !strings.Contains(err.Error(), choice) {
			t.Errorf("a number that two versions have: %v", err)
		}
		wantContents(s, "n"+choice, rig.Contents{"a": "", "loser": ""})
		s.Resume(2)
		wantContents(s, "n", rig.Contents{"a": "", "loser": "", "winner": "acknowledged"})
	})
}

func TestAForgottenVersionIsKeptAndToldOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		s.Write(n, rig.Contents{"forgotten": "1"})
		away := slices.Clone(s.Hosts)
		s.AddHosts(5)
		s.LoseCatalogWithout(away...)
		s.AwaitNeedsResume("No version of it has been found")
		s.Resume(0)
		version := s.Write(n, rig.Contents{"new": "2"})
		for _, h := range away {
			s.Start(h)
		}
		s.AwaitWarning("resumed without forgotten versions")
		s.Await("the name to tell of version 1", func() bool {
			skipped, _ := n.Skipped(t.Context())
			return slices.Equal(skipped, []client.VersionRange{{First: 1, Last: 1}})
		})
		wantContents(s, "n@1", rig.Contents{"forgotten": "1"})
		wantContents(s, "n", rig.Contents{"new": "2"})
		wantContents(s, fmt.Sprint("n@", version), rig.Contents{"new": "2"})
	})
}
