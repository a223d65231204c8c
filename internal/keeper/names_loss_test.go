package keeper_test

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
func (s *swarm) signVersion(signer *identity.Self, number uint64, parent slot.VersionRef, keys ...listing.Key) signedVersion {
	var record listing.Record
	for _, key := range keys {
		record.Changes = append(record.Changes, listing.Row{Key: key})
	}
	return s.signBytes(signer, number, parent, listing.EncodeVersion(record, nil))
}

func (s *swarm) signBytes(signer *identity.Self, number uint64, parent slot.VersionRef, data []byte) signedVersion {
	statement := slot.Name{Owner: s.operator.ID(), Label: "n"}.Version(number)
	statement.Parent = parent
	slots := make([][]byte, s.code.N)
	head, err := slot.EncodeVersion(signer, statement, s.code, bytes.NewReader(data), int64(len(data)), slot.AsBlocks(s.code, func(blocks [][]byte) error {
		for i, block := range blocks {
			slots[i] = slices.Clone(block)
		}
		return nil
	}))
	s.must(err)
	for i := range slots {
		slots[i] = append(head.Encode(), slots[i]...)
	}
	return signedVersion{head, slots}
}

func (s *swarm) offerVersion(operator *identity.Self, v signedVersion) (api.OfferReply, error) {
	return s.byHand(operator).tryOffer(api.OfferRequest{Files: []slot.Entry{v.head.Entry}, Advance: &api.Advance{Head: v.head.Encode(), Writer: 1}})
}

// leaveUncommitted is sendUncommitted for a name that was never resumed, and waits until the version is listed.
func (s *swarm) leaveUncommitted(keys ...listing.Key) signedVersion {
	v := s.sendUncommitted(keys...)
	s.awaitStatus("the version to be listed", func(r api.SwarmReport) bool { return r.Files == int64(v.head.Param) })
	return v
}

// sendUncommitted has hosts keep the next version, as if its writer had died before the commit.
func (s *swarm) sendUncommitted(keys ...listing.Key) signedVersion {
	op := s.byHand(s.operator)
	state, err := api.ReadName.Do(s.Context(), op.c, s.keeper.peer(), api.NameRequest{Name: slot.Name{Owner: s.operator.ID(), Label: "n"}, ToWrite: true})
	s.must(err)
	v := s.signVersion(s.operator, state.Head.Number+1, state.Head, keys...)
	offer, err := s.offerVersion(s.operator, v)
	s.must(err)
	op.send(offer, v.slots, 0, 1, 2)
	s.failToCommit(offer)
	op.abandon(offer)
	return v
}

// awaitNeedsResume fails if the name is ever read.
func (s *swarm) awaitNeedsResume(found string) {
	s.Helper()
	n := s.name("n")
	s.await("the name to say: "+found, func() bool {
		_, err := n.Snapshot(s.Context())
		if client.CodeOf(err) != client.Unavailable {
			s.Fatalf("reading a name after a loss: %v", err)
		}
		return errors.Is(err, client.ErrCatalogLost) && strings.Contains(err.Error(), found)
	})
}

func (s *swarm) resume(from uint64) uint64 {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	defer cancel()
	r, err := s.name("n").Resume(ctx)
	if s.must(err); !r.Resumed || r.From != from {
		s.Fatalf("%+v, and should have gone on from %d", r, from)
	}
	return r.Version
}

func TestAVersionThatWasNeverCommittedIsNeverRead(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n := s.name("n")
		s.write(n, contents{"a": ""})
		s.leaveUncommitted("a", "loser")
		s.keeper.stop()
		s.start(s.keeper)
		s.wantContents("n", contents{"a": ""})
		s.write(n, contents{"b": ""})
		s.write(n, contents{"c": ""})
		s.wantContents("n@2", contents{"a": "", "b": ""})
		s.loseCatalogWithout()
		s.wantContents("n@2", contents{"a": "", "b": ""})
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
		s := newSwarm(t)
		other := s.name("n")
		s.must(other.Create(t.Context()))
		var spoiled atomic.Bool
		spoil := func() bool {
			if now, err := other.Snapshot(t.Context()); err != nil || now.Version() != 2 || spoiled.Swap(true) {
				return false
			}
			_, err := s.apply(other, s.change("lock", "second"))
			return err == nil
		}
		c := s.openClient(s.clientConfig(s.operator), func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := rpctest.Dial(t)(ctx, network, addr)
			if err == nil && addr == s.keeper.addr {
				conn = spoiledConn{conn, spoil}
			}
			return conn, err
		})
		n, err := c.OpenName("n")
		s.must(err)
		first := s.change("lock", "first")
		first.If = client.IfAbsent
		if version, err := s.apply(n, first); err != nil || version != 2 || !spoiled.Load() {
			t.Errorf("version %d, %v; an answer was lost: %v", version, err, spoiled.Load())
		}
		s.wantContents("n", contents{"lock": "second"})
	})
}

func TestANameIsUnavailableAfterALossUntilItIsResumed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n := s.name("n")
		s.write(n, contents{"a": "1"})
		s.write(n, contents{"b": "2"})
		s.loseCatalogWithout()
		s.awaitNeedsResume("highest version found is 2")
		if _, err := s.apply(n, s.change("refused", "")); !errors.Is(err, client.ErrCatalogLost) {
			t.Errorf("a write before the resume: %v", err)
		}
		if names, err := s.client.Names(t.Context()); err != nil || len(names) != 1 || names[0].Label != "n" || names[0].Version != 2 || !names[0].NeedsResume {
			t.Errorf("the operator's names are %v, %v", names, err)
		}
		s.resume(2)
		last := s.write(n, contents{"c": "3"})
		s.loseCatalogWithout()
		s.awaitNeedsResume(fmt.Sprint("highest version found is ", last))
		s.resume(last)
		s.wantContents("n", contents{"a": "1", "b": "2", "c": "3"})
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
				s := newSwarm(t)
				n := s.name("n")
				if s.put(1000); latest > 1 {
					s.must(n.Create(t.Context()))
				}
				restore := s.backup(s.keeper)
				s.write(n, contents{"a": ""})
				s.keeper.stop()
				restore()
				s.start(s.keeper)
				s.awaitNeedsResume(fmt.Sprint("highest version found is ", latest))
				s.resume(latest)
				s.wantContents("n", contents{"a": ""})
			})
		})
	}
}

func TestAKeeperWithAnOldDiskNeverGivesAnOldHead(t *testing.T) {
	for name, restarts := range map[string]bool{"copied while it was stopped": true, "copied a moment ago": false} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := newSwarm(t)
				n := s.name("n")
				s.write(n, contents{"a": ""})
				restore := s.backup(s.keeper)
				if restarts {
					s.keeper.stop()
					s.start(s.keeper)
				}
				s.write(n, contents{"b": ""})
				s.write(n, contents{"c": ""})
				s.keeper.stop()
				restore()
				s.start(s.keeper)
				s.awaitNeedsResume("highest version found is 3")
				s.resume(3)
				s.wantContents("n", contents{"a": "", "b": "", "c": ""})
			})
		})
	}
}

// B901.
func TestAResumeGoesOnFromTheRivalThatWasAcknowledged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		s.leaveUncommitted("a", "both", "loser")
		s.write(s.name("n"), contents{"both": "acknowledged"})
		s.loseCatalogWithout()
		s.wantContents("n@2", contents{"a": "", "both": "acknowledged"})
		s.resume(2)
		s.wantContents("n", contents{"a": "", "both": "acknowledged"})
	})
}

// B2256
func TestAHostThatStallsHidesNoNameWhoseWritesHaveFailed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for _, h := range slices.Clone(s.hosts[:len(s.hosts)-s.code.N+1]) { // One of these is in every group.
			api.ShowCommitNotes.Handle(s.putFrontOn(h).Server, func(ctx context.Context, _ rpc.Caller, _ api.NotesWanted) ([]slot.CommitNote, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}
		time.Sleep(s.deadline.Grace())
		s.write(s.name("n"), contents{"a": "1"})
		for i := range 30 {
			s.sendUncommitted("a", listing.Key(fmt.Sprint("b", i)))
			s.awaitStatus("the version to be listed", func(r api.SwarmReport) bool { return r.Files == int64(i+2) })
		}
		s.restartAndSettle()
		s.wantContents("n", contents{"a": "1"})
	})
}

// B2255
func TestAResumeKeepsTheBytesOfAVersionThatOnlyOneHostProved(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		var resumed atomic.Bool
		for _, h := range slices.Clone(s.hosts) {
			front := s.putFrontOn(h)
			api.SealShelf.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, o api.SealOrder) (rpc.None, error) {
				if !resumed.Load() {
					return rpc.None{}, errors.New("not yet") // A seal frees what was never proved.
				}
				return api.SealShelf.Do(ctx, front.client, front.real, o)
			})
		}
		time.Sleep(s.deadline.Grace())
		s.put(1000) // so that every shelf of the group gets its seat back
		op, packed := s.byHand(s.operator), []byte("cut off")
		row := listing.Row{Key: "a", Extents: []listing.Extent{{Length: int64(len(packed)), Packed: merkle.Sum(packed)}}}
		v := s.signBytes(s.operator, 1, slot.VersionRef{}, listing.EncodeVersion(listing.Record{Changes: []listing.Row{row}}, packed))
		offer, err := s.offerVersion(s.operator, v)
		s.must(err)
		op.send(offer, v.slots, 0, 1, 2)
		challenge := api.Challenge{Shelf: group.ShelfID{Group: offer.ID.Group}, Offsets: []int64{offer.ID.Offset}}
		_, err = api.Prove.Do(s.Context(), s.byHand(s.keeper.self).c, offer.Hosts[0], challenge)
		s.must(err)
		s.loseCatalogWithout()
		s.resume(1)
		resumed.Store(true)
		time.Sleep(time.Duration(s.deadline))
		s.wantContents("n", contents{"a": "cut off"})
	})
}

func TestAResumeKeepsTheKeysOfBothRivalsIfEveryCommitNoteIsLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.write(s.name("n"), contents{"a": ""})
		loser := s.leaveUncommitted("a", "loser")
		s.write(s.name("n"), contents{"winner": "acknowledged"})
		for _, h := range s.hosts {
			for _, name := range s.noteFilesOf(h) {
				s.must(h.files().Remove(name))
			}
		}
		s.loseCatalogWithout()
		choice := fmt.Sprintf("@2.%.16s", loser.head.Root)
		if _, err := s.name("n@2").Snapshot(t.Context()); client.CodeOf(err) != client.Unavailable || !strings.Contains(err.Error(), choice) {
			t.Errorf("a number that two versions have: %v", err)
		}
		s.wantContents("n"+choice, contents{"a": "", "loser": ""})
		s.resume(2)
		s.wantContents("n", contents{"a": "", "loser": "", "winner": "acknowledged"})
	})
}

func TestAForgottenVersionIsKeptAndToldOf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n := s.name("n")
		s.write(n, contents{"forgotten": "1"})
		away := slices.Clone(s.hosts)
		s.addHosts(5)
		s.loseCatalogWithout(away...)
		s.awaitNeedsResume("No version of it has been found")
		s.resume(0)
		version := s.write(n, contents{"new": "2"})
		for _, h := range away {
			s.start(h)
		}
		s.awaitWarning("resumed without forgotten versions")
		s.await("the name to tell of version 1", func() bool {
			skipped, _ := n.Skipped(t.Context())
			return slices.Equal(skipped, []client.VersionRange{{First: 1, Last: 1}})
		})
		s.wantContents("n@1", contents{"forgotten": "1"})
		s.wantContents("n", contents{"new": "2"})
		s.wantContents(fmt.Sprint("n@", version), contents{"new": "2"})
	})
}
