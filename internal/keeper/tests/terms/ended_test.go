package terms_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5020. These tests are of the keepers' word on a term, and of the rows that it makes absent.

func giveKeys(s *rig.Swarm, content client.Content, keys ...string) {
	s.Helper()
	var changes []client.Change
	for _, key := range keys {
		changes = append(changes, client.Change{Object: client.Object{Key: key, Content: content}, Temporary: true})
	}
	_, err := s.Apply(s.OpenName("n"), changes...)
	s.Must(err)
}

func listRunning(s *rig.Swarm, o client.ListOptions) (keys []string, _ error) {
	for object, err := range s.SnapshotOf("n").ListRunning(s.Context(), o) {
		if err != nil {
			return keys, err
		} else if !object.HasEnded {
			keys = append(keys, object.Key)
		}
	}
	return keys, nil
}

// awaitPast fails at any answer but the two sure ones.
func awaitPast(s *rig.Swarm, content client.Content) {
	s.Helper()
	for range 3 * twinTerm.Duration() / time.Second {
		err := s.Client.CheckRunning(s.Context(), content)
		if errors.Is(err, client.ErrExpired) {
			return
		}
		s.Must(err)
		time.Sleep(time.Second)
	}
	s.Fatal("the term is still running")
}

func TestATermIsPastAfterItsEndAndBeforeItsFileIsDropped(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"alone", "in a shared group", "as a late duplicate", "with a permanent twin"} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, data := newSwarmForTwins(t), rig.Random(rig.OwnGroup)
			if name == "in a shared group" {
				data = data[:3000]
			}
			s.AddKeeper()
			content := uploadTwin(s, data, twinTerm)
			if name == "with a permanent twin" {
				uploadTwin(s, data, settings.Permanent)
			} else if name == "as a late duplicate" {
				time.Sleep(twinTerm.Duration() / 20)
				content = uploadTwin(s, data, twinTerm)
			}
			awaitPast(s, content)
			if _, ends := content.Term(); time.Now().Before(ends) {
				t.Errorf("it is past %v before its end", time.Until(ends))
			}
			time.Sleep(twinTerm.Duration() / 32)
			s.Must(s.Client.CopyContent(s.Context(), content, io.Discard, 0, content.Size()))
			time.Sleep(twinTerm.Duration() / 4)
			if err := s.Client.CheckRunning(s.Context(), content); !errors.Is(err, client.ErrExpired) {
				t.Errorf("in the end it is %v", err)
			}
		})
	}
}

func TestAnObjectEndsWithItsFirstPart(t *testing.T) {
	t.Parallel()
	slow := twinTerm.Duration() * 3 / 8
	for name, upload := range map[string]func(*rig.Swarm) client.Content{
		"joined": func(s *rig.Swarm) client.Content {
			second := uploadTwin(s, rig.Random(3000), twinTerm)
			time.Sleep(slow)
			return client.Join(uploadTwin(s, rig.Random(3000), twinTerm), second, uploadTwin(s, rig.Random(3000), twinTerm))
		},
		"one file": func(s *rig.Swarm) client.Content {
			const size = 8 * rig.TestPart
			rate := float64(size*s.Code.N/s.Code.K) / slow.Seconds()
			content, err := s.ClientWith(s.Operator, nil, client.WithRate(int64(rate))).Upload(s.Context(), bytes.NewReader(rig.Random(size)), client.WithTerm(twinTerm))
			s.Must(err)
			return content
		},
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarmForTwins(t)
			content := upload(s)
			_, ends := content.Term()
			if awaitPast(s, content); time.Since(ends) < 0 || time.Since(ends) > slow {
				t.Errorf("it is past %v after its end", time.Since(ends))
			}
		})
	}
}

func TestListingsAndConditionsLeaveOutWhatHasEnded(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		ended, endedKeys := uploadTwin(s, rig.Random(3000), twinTerm), []string{"a", "d/1", "e/1", "g/1", "z/1"}
		for i := range 3 * api.MaxTerms {
			endedKeys = append(endedKeys, fmt.Sprint("c/", i), fmt.Sprint("f/", i))
		}
		giveKeys(s, ended, endedKeys...)
		awaitPast(s, ended)
		giveKeys(s, uploadTwin(s, rig.Random(3000), twinTerm), "b", "d/2", "d/3", "f/x")
		giveKeys(s, uploadTwin(s, rig.Random(3000), settings.Permanent), "e/2", "e/3", "h")

		for o, want := range map[client.ListOptions][]string{
			{}:                             {"b", "d/2", "d/3", "e/2", "e/3", "f/x", "h"},
			{After: "d/2"}:                 {"d/3", "e/2", "e/3", "f/x", "h"},
			{Prefix: "c/"}:                 nil,
			{Delimiter: "/"}:               {"b", "d/", "e/", "f/", "h"},
			{Delimiter: "/", After: "d/"}:  {"e/", "f/", "h"},
			{Delimiter: "/", From: "f/1"}:  {"f/", "h"},
			{Delimiter: "/", Prefix: "f/"}: {"f/x"},
		} {
			if keys, err := listRunning(s, o); err != nil || !slices.Equal(keys, want) {
				t.Errorf("%+v lists %.20q: %v", o, keys, err)
			}
		}

		n := s.OpenName("n")
		for key, want := range map[string]error{"a": nil, "b": client.ErrKeyExists} {
			change := s.Change(key, "new")
			change.If, change.OnlyRunning = client.IfAbsent, true
			if _, err := s.Apply(n, change); !errors.Is(err, want) {
				t.Errorf("a write of %s if it is absent: %v", key, err)
			}
		}
		if _, err := s.Apply(n, client.Change{Object: client.Object{Key: "copy"}, From: "g/1", Temporary: true, OnlyRunning: true}); client.CodeOf(err) != client.NotFound {
			t.Errorf("a copy of what has ended: %v", err)
		}
	})
}

func TestNoDateEndsATermThatTheCatalogsClockHasNot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmForTwins(t)
		content := uploadTwin(s, rig.Random(rig.OwnGroup), twinTerm)
		s.Keeper.Stop()
		time.Sleep(2 * twinTerm.Duration())
		if err := s.Client.CheckRunning(s.Context(), content); client.CodeOf(err) != client.Unavailable {
			t.Errorf("with no keeper: %v", err)
		}
		s.Start(s.Keeper)
		s.AwaitAllWell()
		s.Must(s.Client.CheckRunning(s.Context(), content))
		awaitPast(s, content)
	})
}

func TestAfterALostCatalogARowIsAbsentOnceItsTermIsPastAndItCannotBeFound(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"lost", "restored"} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newExpiring(t)
			s.Put(1000)
			f := rig.LargeFile(rig.OwnGroup)
			content := uploadTwin(s.Swarm, f.Data, s.term)
			s.AwaitIndexed(f)
			restore := s.Backup(s.Keeper)
			s.awaitEnd(f)
			s.Await("the shelves to go", func() bool { return s.count(".shelf") == s.Code.N && s.count(".trash") == 0 })
			if name == "lost" {
				s.LoseCatalog()
			} else {
				s.Keeper.Stop()
				restore()
				s.Start(s.Keeper)
			}
			s.Await("the row to be absent", func() bool {
				err := s.Client.CheckRunning(s.Context(), content)
				if err == nil {
					t.Error("it is said to be running")
				}
				return errors.Is(err, client.ErrExpired)
			})

			missing := api.TemporaryFile{CID: rig.LargeFile(100).Cid, Term: s.term, EndsS: time.Now().Add(time.Minute).Unix()}
			told, err := api.Terms.Do(s.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), []api.TemporaryFile{missing})
			if s.Must(err); told[0].State != api.TermUnknown {
				t.Errorf("a file that is missing within its term is in the state %d", told[0].State)
			}
		})
	}
}
