package proofs_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/keeper"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// sumsSwarm stores 2 of 4 under the lane code, and has one group of files that sums can stand for.
type sumsSwarm struct {
	*rig.Swarm
	signed  identity.Set // the newest
	files   []rig.File
	group   group.ID
	list    group.List
	holders []*rig.Node
}

const filesInSum = 8

func startSumsSwarm(t *testing.T, before ...func(*sumsSwarm)) *sumsSwarm {
	s := &sumsSwarm{Swarm: rig.StartSwarmOf(t, 4, 7, quorumtest.Deadline, false)}
	s.keepSecrets(s.Keeper)
	s.Keeper.Stop()
	var err error
	s.signed, err = s.Set.Open(s.Network.Admin.Network())
	s.Must(err)
	s.signed.EarlierCodes = []erasure.Code{s.Code}
	s.Code, err = erasure.NewCode(erasure.Lanes, 2, 4)
	s.Must(err)
	s.signed.Code = s.Code
	s.Start(s.Keeper) // It reads the code.
	s.sign(identity.Epoch{})
	s.AwaitGoodHosts()
	for _, step := range before {
		step(s)
	}
	for range filesInSum {
		s.files = append(s.files, s.Put(70_000))
	}
	s.holders, s.group, s.list = s.AwaitIndexed(s.files[0])
	if len(s.list) < filesInSum {
		t.Fatalf("the group has only %d files", len(s.list))
	}
	return s
}

// keepSecrets has a keeper keep them through its later restarts.
func (s *sumsSwarm) keepSecrets(k *rig.Node) {
	var saved atomic.Pointer[[]sums.Secret]
	saved.Store(new([]sums.Secret))
	k.Configure = func(cfg *keeper.Config) {
		cfg.Secrets, cfg.SaveSecrets = *saved.Load(), func(all []sums.Secret) error { saved.Store(&all); return nil }
	}
}

func (s *sumsSwarm) sign(epoch identity.Epoch) {
	s.signed.Number, s.signed.Epoch = s.signed.Number+1, epoch
	s.Announce(identity.SignSet(s.Network.Admin, s.signed))
}

func (s *sumsSwarm) secret() sums.Secret { return sums.SecretOf(s.Network.Admin, s.signed.Epoch) }

func (s *sumsSwarm) giveSecret(from *identity.Self, secret sums.Secret) error {
	_, err := api.GiveSecrets.Do(s.Context(), rpctest.Client(s.T, from), s.Keeper.Peer(), []sums.Secret{secret})
	return err
}

func (s *sumsSwarm) beginEpoch() {
	s.sign(sums.NewEpoch(s.Network.Admin))
	s.Must(s.giveSecret(s.Network.Admin, s.secret()))
}

func (s *sumsSwarm) awaitTagged() api.SwarmReport {
	s.Helper()
	return s.AwaitStatus("every group to be tagged", func(r api.SwarmReport) bool { return r.TaggedShare != nil && *r.TaggedShare == 1 })
}

func (s *sumsSwarm) period() time.Duration {
	return settings.Network{Deadline: s.Deadline}.ProofPeriod()
}

// wantSummed waits three periods, and wants so many shelves to have answered by sums in the last two.
func (s *sumsSwarm) wantSummed(shelves int) {
	s.Helper()
	time.Sleep(s.period())
	before := s.AnyStatus().ProofsSummed
	time.Sleep(2 * s.period())
	each := float64(filesInSum - 1)
	if got := float64(s.AnyStatus().ProofsSummed-before) / each / 2; math.Abs(got-float64(shelves)) > 0.5 {
		s.Errorf("%.1f shelves are summed in a period, want %d", got, shelves)
	}
}

func (s *sumsSwarm) wantSeatsKept() {
	s.Helper()
	if now := s.Swarm.Holders(s.files[0]); !slices.Equal(now, s.holders) {
		s.Error("a host that has all its slots has lost its seat, or is in doubt")
	}
}

// eraseSlot zeroes the body of a host's slot, and leaves its head.
func (s *sumsSwarm) eraseSlot(h *rig.Node, p group.Place) {
	name, stored := s.SlotOn(h, p.Entry)
	s.Overwrite(h, name, stored.BodyAt(), make([]byte, p.Entry.Layout().Body()))
}

// seesFullChallenge counts the challenges for full proofs, which follow a sum that has failed.
func seesFullChallenge(f rig.Front) *atomic.Int32 {
	var seen atomic.Int32
	api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		answer, err := api.Prove.Do(ctx, f.Client, f.Real, c)
		if slices.ContainsFunc(answer.Proofs, func(proof []byte) bool { return len(proof) == 0 }) {
			seen.Add(1)
		}
		return answer, err
	})
	return &seen
}

// countTaggings puts a front on a holder, and counts the times that a keeper has read the group and sent it tags.
func (s *sumsSwarm) countTaggings(h *rig.Node) *atomic.Int32 {
	var taggings atomic.Int32
	f := s.PutFrontOn(h)
	api.PutTags.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, tags api.Tags, body io.Reader) (rpc.None, error) {
		taggings.Add(1)
		layout := tags.Manifest.Entry.Layout()
		return api.PutTags.Do(ctx, f.Client, f.Real, tags, body, layout.Head()+layout.Body())
	})
	return &taggings
}

func TestSumsStandForProofsOnlyWhileTheAdminHasSignedForThem(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		wantMerkle := func() {
			t.Helper()
			s.wantSummed(0)
			if r := s.AnyStatus(); r.TaggedShare != nil || len(s.FilesOn(s.holders[0], ".tags")) > 0 {
				t.Errorf("under Merkle proofs there are tags, or a tagged share of %v", r.TaggedShare)
			}
		}
		wantMerkle()
		s.beginEpoch()
		s.awaitTagged()
		s.wantSummed(4)
		if r := s.AnyStatus(); r.WrongSums > 0 || rig.Warns(r, "sums") || rig.Warns(r, "tag") {
			t.Errorf("%d sums were wrong, and status warns %q", r.WrongSums, r.Warnings)
		}
		s.sign(identity.Epoch{})
		wantMerkle()
		s.wantSeatsKept()
	})
}

func TestANewHolderFetchesItsTagsAndNoLostCatalogHasTheGroupReadAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		taggings := s.countTaggings(s.holders[0])
		s.beginEpoch()
		s.awaitTagged()
		s.DeleteShelves(s.holders[1])
		s.AwaitWhole(s.files[0], s.holders[1])
		time.Sleep(s.period())
		s.wantSummed(4)
		s.LoseCatalog()
		s.AwaitWhole(s.files[0])
		s.awaitTagged()
		if s.wantSummed(4); taggings.Load() != 1 {
			t.Errorf("the group has been read %d times", taggings.Load())
		}
	})
}

func TestARecoveredSeatsFirstProofIsNoSum(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.beginEpoch()
		s.awaitTagged()
		f := s.PutFrontOn(s.holders[1])
		time.Sleep(s.period())
		first := make(chan string, 100)
		api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			first <- "Merkle proofs"
			return api.Prove.Do(ctx, f.Client, f.Real, c)
		})
		api.ProveBySum.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.SumChallenge) (api.SumAnswer, error) {
			first <- "a sum"
			return api.ProveBySum.Do(ctx, f.Client, f.Real, c)
		})
		<-first
		s.EditRecord(s.group, func(rec *group.Record) { rec.Unproved.Add(1) })
		if asked := <-first; asked == "a sum" {
			t.Error("the seat is asked for a sum first")
		}
	})
}

// Merkle proofs would take nearly twice the keeper's link.
func TestTooFewKeepersForANewEpochKeepWithinTheirLinksAndSaySo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.beginEpoch()
		s.awaitTagged()
		budget, keep := 4*filesInSum*sums.MerkleBytes/s.period().Seconds()/1.9, s.Keeper.Configure
		s.Keeper.Stop()
		s.Keeper.Configure = func(cfg *keeper.Config) { keep(cfg); cfg.Link = int64(budget / 0.9) }
		s.Start(s.Keeper)
		time.Sleep(s.period())
		s.wantSummed(4)
		s.sign(sums.NewEpoch(s.Network.Admin))
		before := s.AwaitWarning("add 1 more keepers").ProofsChecked
		time.Sleep(4 * s.period())
		if r := s.AnyStatus(); r.ProofsChecked-before > 9*filesInSum || r.ProofsChecked == before || r.SlotsLost > 0 {
			t.Errorf("%d proofs were checked in four periods, and %d slots are lost", r.ProofsChecked-before, r.SlotsLost)
		}
	})
}

func TestAKeeperReadsFilesBehindAllOtherTraffic(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		var background atomic.Int32
		for _, h := range s.holders[:3] {
			f := s.PutFrontOn(h)
			api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if from.Class == rpc.Background {
					background.Add(1)
				} else if from.Role == identity.Keeper {
					t.Errorf("the keeper reads in class %d", from.Class)
				}
				reply, err := api.ReadShelf.Do(ctx, f.Client, f.Real, req)
				if err == nil {
					defer reply.Close()
					_, err = io.Copy(w, reply)
				}
				return err
			})
		}
		s.beginEpoch()
		if s.awaitTagged(); background.Load() < filesInSum {
			t.Errorf("%d files were tagged after %d reads", filesInSum, background.Load())
		}
	})
}

func TestTagsThatAreDeletedOrDamagedCostNoSeatAndComeBack(t *testing.T) {
	for _, hosts := range []int{1, 4} {
		for _, at := range []int64{-1, 40, slot.Align + 20, 3*slot.Align - 2000} {
			simtest.RunNamed(t, fmt.Sprint(hosts, " hosts at ", at), func(t *testing.T) {
				s := startSumsSwarm(t)
				s.beginEpoch()
				s.awaitTagged()
				for _, h := range s.holders[:hosts] {
					if name := s.FilesOn(h, ".tags")[0]; at < 0 {
						s.Must(h.Files().Remove(name))
					} else {
						s.Overwrite(h, name, at, rig.Random(2000))
					}
				}
				time.Sleep(2 * s.period())
				s.wantSummed(4)
				if s.wantSeatsKept(); s.AnyStatus().WrongSums > 0 {
					t.Error("an honest host has sent a wrong sum")
				}
			})
		}
	}
}

func TestALiarsSumsCostItNothingAndHideNothing(t *testing.T) {
	for name, vice := range map[string]liar.Vice{"forged": liar.ForgeSum, "replayed": liar.ReplaySum, "none": liar.DropTags, "stalled": liar.StallSum} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := startSumsSwarm(t)
			s.beginEpoch()
			s.awaitTagged()
			f := s.PutFrontOn(s.holders[2])
			admitted := seesFullChallenge(f)
			f.Proxy.Behave(liar.Conduct{Vice: vice})
			time.Sleep(3 * s.period())
			s.AwaitWhole(s.files[0])
			if s.wantSeatsKept(); f.Proxy.SumLies() < 2 {
				t.Errorf("the host has lied only %d times", f.Proxy.SumLies())
			}
			s.eraseSlot(s.holders[2], s.list[3])
			if time.Sleep(s.period() + s.Deadline.Grace()); admitted.Load() == 0 {
				t.Error("no challenge has found the erased slot in a period")
			}
		})
	}
}

func TestASeedIsAskedForASumOnlyOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.beginEpoch()
		s.awaitTagged()
		f := s.PutFrontOn(s.holders[0])
		var mu sync.Mutex
		sumsOf, proofsOf := map[slot.Seed]int{}, map[slot.Seed]int{}
		api.ProveBySum.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.SumChallenge) (api.SumAnswer, error) {
			answer, err := api.ProveBySum.Do(ctx, f.Client, f.Real, c)
			mu.Lock()
			defer mu.Unlock()
			sumsOf[c.Challenge.Seed]++
			clear(answer.Sum)
			return answer, err
		})
		api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			mu.Lock()
			proofsOf[c.Seed]++
			refuse := proofsOf[c.Seed] < 4
			if mu.Unlock(); refuse {
				return api.Answer{}, rpc.Errorf(rpc.Unavailable, "ask me for a sum again")
			}
			return api.Prove.Do(ctx, f.Client, f.Real, c)
		})
		time.Sleep(3 * s.period())
		mu.Lock()
		defer mu.Unlock()
		for seed, count := range sumsOf {
			if count != 1 || proofsOf[seed] == 0 {
				t.Errorf("a seed was asked for %d sums, and then for proofs %d times", count, proofsOf[seed])
			}
		}
		if len(sumsOf) < 2 {
			t.Errorf("only %d sums were asked for", len(sumsOf))
		}
	})
}

// The host claims even the slot that must have its own proof, so it needs no data at all.
func TestASumMustLeaveOneSlotToItsOwnProof(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.beginEpoch()
		s.awaitTagged()
		f := s.PutFrontOn(s.holders[0])
		api.ProveBySum.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.SumChallenge) (api.SumAnswer, error) {
			c.Except = -1
			return api.ProveBySum.Do(ctx, f.Client, f.Real, c)
		})
		s.wantSummed(3)
	})
}

func TestAPublishedSecretHidesALossOnlyUntilANewEpoch(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.beginEpoch()
		s.awaitTagged()
		f := s.PutFrontOn(s.holders[2])
		f.Proxy.Behave(liar.Conduct{Vice: liar.SumBySecret, Secret: s.secret()})
		if s.wantSummed(4); f.Proxy.SumLies() < 2 || s.AnyStatus().WrongSums > 0 {
			t.Fatal("sums that are made from the secret alone do not pass, so this test shows nothing")
		}
		admitted := seesFullChallenge(f)
		s.beginEpoch()
		s.eraseSlot(s.holders[2], s.list[3])
		if time.Sleep(s.period() + s.Deadline.Grace()); admitted.Load() == 0 {
			t.Error("no challenge has found the erased slot in a period of the new epoch")
		}
	})
}

// Here the keeper's Merkle proofs never come, as when its link is too full for them.
func TestOldSumsAreOnlyHints(t *testing.T) {
	for _, erased := range []bool{false, true} {
		simtest.RunNamed(t, fmt.Sprint("erased ", erased), func(t *testing.T) {
			s := startSumsSwarm(t)
			s.beginEpoch()
			s.awaitTagged()
			old, f := s.secret(), s.PutFrontOn(s.holders[2])
			f.Proxy.Behave(liar.Conduct{Vice: liar.SumBySecret, Secret: sums.Secret{}}) // It reports no damage.
			time.Sleep(s.period())                                                      // for the challenge that follows a restart
			stalled, hinted := make(chan time.Time, 100), make(chan slot.Seed, 100)
			var owed atomic.Value
			api.Prove.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				if c.Form != slot.Full {
					owed.Store(c.Seed)
					stalled <- time.Now()
					<-ctx.Done()
				}
				return api.Prove.Do(ctx, f.Client, f.Real, c)
			})
			api.ProveBySum.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, c api.SumChallenge) (api.SumAnswer, error) {
				if c.Epoch == old.Epoch() && owed.Load() != nil {
					hinted <- c.Challenge.Seed
				}
				return api.ProveBySum.Do(ctx, f.Client, f.Real, c)
			})
			s.sign(sums.NewEpoch(s.Network.Admin)) // The keeper gets no secret, so it tags nothing.
			began := <-stalled
			if erased {
				s.eraseSlot(s.holders[2], s.list[3])
			}
			summed := s.AnyStatus().ProofsSummed
			time.Sleep(s.Deadline.Grace()*5/6 - time.Since(began))
			report, err := s.Client.Stat(s.Context(), s.files[0].Cid)
			s.Must(err)
			if len(hinted) != 1 || <-hinted == owed.Load() {
				t.Error("want one hint, with a seed of its own")
			}
			status := s.AnyStatus()
			if got := report.Slots[2]; erased != (got.State == "lost" || got.Host != s.holders[2].Self.ID() || got.LastProof.After(began)) || !erased && got.State != "suspect" {
				t.Errorf("the slot is %s, and was last proved %v after its challenge", got.State, got.LastProof.Sub(began))
			} else if status.ProofsSummed != summed || *status.TaggedShare != 0 || status.FilesToTag != nil && *status.FilesToTag == 0 || !rig.Warns(status, "lacks the secret") {
				t.Errorf("%d more slots count as summed, %v are tagged, and status warns %q", status.ProofsSummed-summed, *status.TaggedShare, status.Warnings)
			}
		})
	}
}

func TestAFalseFileIsReportedAndItsGroupIsTaggedWithoutIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		var forged rig.File
		s := startSumsSwarm(t, func(s *sumsSwarm) {
			forged = s.NewFile(70_000)
			s.Forge(s.Afresh(s.Operator), forged, 1)
			s.PutData(make([]byte, 70_000)) // Any host could sum zeros.
			s.Put(1)
		})
		s.beginEpoch()
		s.awaitTagged()
		if r := s.AwaitWarning(forged.Cid.String()); r.FalseFiles != 1 || r.Files != filesInSum+3 {
			t.Errorf("%d of %d files are false", r.FalseFiles, r.Files)
		}
		manifest, err := api.ShowTags.Do(t.Context(), rpctest.Client(t, s.Keeper.Self), s.holders[0].Peer(), group.ShelfID{Group: s.group})
		if err != nil || len(s.list) != filesInSum+3 || !slices.Equal(manifest.Rows, s.list[3:]) {
			t.Errorf("%d of %d files are tagged, %v", len(manifest.Rows), len(s.list), err)
		}
		if time.Sleep(2 * s.period()); s.AnyStatus().ProofsSummed == 0 {
			t.Error("nothing is summed")
		}
		s.wantSeatsKept()
	})
}

func TestTheSecretGoesOnlyToKeepersOfTheSetAndNeverThroughTheCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSumsSwarm(t)
		s.beginEpoch()
		first := s.secret()
		s.AddKeeper() // which the admin gives nothing
		s.awaitTagged()
		if time.Sleep(s.Deadline.Grace()); rig.Warns(s.AnyStatus(), "lacks the secret") {
			t.Error("a keeper of the set has not got the secret from the other")
		}

		thief := s.Network.Keeper()
		askAs := func(self *identity.Self) error {
			call := rpc.Call[rpc.None, []sums.Secret]{Path: "/v1/keepers/secrets"}
			_, err := call.Do(t.Context(), rpctest.Client(t, self), s.Keeper.Peer(), rpc.None{})
			return err
		}
		s.Must(askAs(thief))
		s.signed.Keepers = slices.DeleteFunc(slices.Clone(s.signed.Keepers), func(id identity.ID) bool { return id == thief.ID() })
		s.beginEpoch()
		unlisted := s.Network.Admin.Issue(identity.Keeper, identity.Grant{FirstSet: 99})
		for _, self := range []*identity.Self{thief, unlisted, s.Operator, s.Hosts[0].Self} {
			if err := askAs(self); rpc.CodeOf(err) != rpc.Denied {
				t.Errorf("a key of the role %v asks for the secret: %v", self.Role(), err)
			}
			if _, err := api.ProveBySum.Do(t.Context(), rpctest.Client(t, self), s.holders[0].Peer(), api.SumChallenge{}); self.Role() != identity.Keeper && rpc.CodeOf(err) != rpc.Denied {
				t.Errorf("a key of the role %v asks for a sum: %v", self.Role(), err)
			}
		}
		if err := s.giveSecret(s.Network.Admin, first); rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("an old secret is given: %v", err)
		}

		s.awaitTagged()
		all, err := s.StandIn.Client(simtest.Sockets(t, simtest.Loopback)).GetStream(t.Context(), "")
		s.Must(err)
		var stored [][]byte
		for page := range all {
			for _, kv := range page.Kvs {
				stored = append(stored, kv.Value)
			}
		}
		for _, n := range []*rig.Node{s.Keeper, s.holders[0]} {
			names, _ := n.Files().List()
			for name := range names {
				data, _ := disk.ReadFile(n.Files(), name, math.MaxInt64)
				stored = append(stored, data)
			}
		}
		for _, secret := range []sums.Secret{first, s.secret()} {
			if slices.ContainsFunc(stored, func(data []byte) bool { return bytes.Contains(data, secret[:]) }) || strings.Contains(fmt.Sprintf("%v %x", secret, secret), fmt.Sprintf("%x", secret[:])) {
				t.Error("a secret is in the catalog, in a node's data, or in what would be logged")
			}
		}
	})
}
