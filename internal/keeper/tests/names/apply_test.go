package names_test

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestEachWriteToOneKeyIsInTheVersionThatItWasGiven(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		var versions [8]uint64
		var errs [len(versions)]error
		var writers sync.WaitGroup
		for i := range versions {
			writers.Go(func() { versions[i], errs[i] = s.Apply(n, s.Change("key", fmt.Sprint(i))) })
		}
		writers.Wait()
		s.Must(errors.Join(errs[:]...))
		for i, version := range versions {
			wantContents(s, fmt.Sprint("n@", version), rig.Contents{"key": fmt.Sprint(i)})
		}
	})
}

// inOneBatch has some writes wait together behind one of the key "first".
func inOneBatch(s *rig.Swarm, n *client.Name, writes ...func()) {
	var writers sync.WaitGroup
	first := s.Change("first", "")
	start := sync.OnceFunc(func() {
		for _, write := range writes {
			writers.Go(write)
			time.Sleep(time.Millisecond)
		}
	})
	first.If = func(*client.Object) error { start(); return nil }
	_, err := s.Apply(n, first)
	writers.Wait()
	s.Must(err)
}

func TestACancelledWriteDoesNotLandOnALaterOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n, elsewhere := s.OpenName("n"), s.OpenName("n")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // like the others, so as to share their version
		defer cancel()
		overtake := sync.OnceFunc(func() {
			cancel()
			s.Apply(elsewhere, s.Change("key", "later"))
		})
		beside := s.Change("beside", "")
		beside.If = func(*client.Object) error { overtake(); return nil }
		inOneBatch(s, n, func() { n.Apply(ctx, s.Change("key", "cancelled")) }, func() { s.Apply(n, beside) })
		wantContents(s, "n", rig.Contents{"first": "", "beside": "", "key": "later"})
	})
}

func TestARefusedWriteStoresNoPack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n, data := s.OpenName("n"), rig.Random(client.MaxPacked)
		s.Write(n, rig.Contents{"a": ""})
		refused := s.Change("a", string(data))
		refused.If = client.IfAbsent
		if _, err := s.Apply(n, refused, s.Change("b", string(data[1:]))); !errors.Is(err, client.ErrKeyExists) {
			t.Fatal(err)
		}
		if _, err := s.Client.Stat(t.Context(), merkle.Sum(data)); client.CodeOf(err) != client.NotFound {
			t.Errorf("a look-up of its pack gives %v", err)
		}
	})
}

func TestAnObjectThatIsReadAndChangedIsWrittenAsItIs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		s.Write(n, rig.Contents{"a": "old"})
		object, err := s.SnapshotOf("n").Stat(t.Context(), "a")
		s.Must(err)
		object.Content = s.Change("", "new").Content
		_, err = s.Apply(n, client.Change{Object: object})
		s.Must(err)
		if object, err = s.SnapshotOf("n").Stat(t.Context(), "a"); err != nil || object.MD5 != md5.Sum([]byte("new")) {
			t.Errorf("the new bytes have the ETag %s (%v)", object.ETag(), err)
		}
		object.Modified = time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC)
		if _, err := s.Apply(n, client.Change{Object: object}); client.CodeOf(err) != client.Usage {
			t.Errorf("a date that a name cannot hold: %v", err)
		}
	})
}

func TestASlowWriterGetsItsTurnBesideASteadyOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		steady, slow := s.OpenName("n"), s.Change("slow", "")
		slow.If = func(*client.Object) error { s.Apply(steady, s.Change("steady", "")); return nil } // One write comes during each try.
		_, err := s.OpenName("n").Apply(t.Context(), slow)
		s.Must(err)
	})
}

// B1442
func TestAStuckWriterLosesItsTurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		changes, tries := make([]client.Change, 1000), 0
		for i := range changes {
			changes[i].Key = fmt.Sprint("a path that is long enough ", i)
		}
		var other error
		changes[0].If = func(*client.Object) error {
			if tries++; tries == 2 { // It has its turn, and sends nothing until another writer has ended.
				_, other = s.OpenName("n").Apply(t.Context(), s.Change("other", ""))
			}
			return nil
		}
		_, err := s.OpenName("n").Apply(t.Context(), changes...)
		s.Must(err)
		s.Must(other)
	})
}

// B1442. Each try of a large batch stores the nodes of its tree anew.
func TestALargeBatchPaysForNoLostRace(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		steady, changes, tries := s.OpenName("n"), make([]client.Change, 1000), 0
		for i := range changes {
			changes[i].Key = fmt.Sprint("a path that is long enough ", i)
		}
		var others sync.WaitGroup
		changes[0].If = func(*client.Object) error {
			tries++
			others.Go(func() { s.Write(steady, rig.Contents{"steady": ""}) })
			time.Sleep(time.Second)
			return nil
		}
		_, err := s.OpenName("n").Apply(t.Context(), changes...)
		if others.Wait(); err != nil || tries > 2 { // The first only finds that it needs a turn.
			t.Errorf("it took %d tries: %v", tries, err)
		}
	})
}

// B2004
func TestACopyOfALostKeyIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		lost := s.Put(200_000)
		s.Write(s.OpenName("n"), rig.Contents{"lost": string(lost.Data), "sound": "bytes"})
		s.SpoilSlots(s.PackAs(slot.Entry{}, lost.Data).Entry)
		if _, err := s.Apply(s.OpenName("n"), client.Change{Object: client.Object{Key: "sound"}, From: "lost"}); client.CodeOf(err) != client.Unavailable {
			t.Errorf("the copy ended with %v", err)
		}
	})
}

// B2005
func TestNewBytesDoNotInheritTheSumsOfTheOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		for key, keep := range map[string]func(c *client.Change, old client.Object){
			"object":     func(c *client.Change, old client.Object) { old.Content = c.Content; c.Object = old },
			"attributes": func(c *client.Change, old client.Object) { c.Attributes = old.Attributes },
			"describe": func(c *client.Change, _ client.Object) {
				c.Describe = func(_, current *client.Object) (client.Attributes, error) { return current.Attributes, nil }
			},
		} {
			write := func(c client.Change) client.Object {
				_, err := s.Apply(s.OpenName("n"), c)
				s.Must(err)
				object, err := s.SnapshotOf("n").Stat(t.Context(), key)
				s.Must(err)
				return object
			}
			first, second := s.Change(key, "old"), s.Change(key, "new")
			first.Checksum, first.ContentType = "CRC32:P13U5Q==", "text/plain"
			keep(&second, write(first))
			if got := write(second); got.MD5 != md5.Sum([]byte("new")) || got.Checksum != "" || got.ContentType != first.ContentType {
				t.Errorf("%s: %+v", key, got.Attributes)
			}
		}
	})
}

// B2006
func TestAWriteWithNoDeadlineDoesNotWaitByAnothers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n, stuck := s.OpenName("n"), s.Change("patient", "")
		wait := sync.OnceFunc(func() { time.Sleep(50 * time.Second) })
		stuck.If = func(*client.Object) error { wait(); return nil }
		var patient sync.WaitGroup
		patient.Go(func() { s.Apply(n, stuck) })
		time.Sleep(time.Second)
		began := time.Now()
		if _, err := n.Apply(t.Context(), s.Change("impatient", "")); err != nil || time.Since(began) > 10*time.Second {
			t.Errorf("it ended with %v after %v", err, time.Since(began))
		}
		patient.Wait()
		wantContents(s, "n", rig.Contents{"patient": "", "impatient": ""})
	})
}

// B2007
func TestAWriteThatIsGivenUpNamesTheVersionThatMayHaveIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n, slow := s.OpenName("n"), s.Change("slow", "")
		slow.If = func(*client.Object) error { time.Sleep(20 * time.Second); return nil }
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var err error
		inOneBatch(s, n, func() { _, err = n.Apply(ctx, s.Change("late", "")) }, func() { s.Apply(n, slow) })
		wantContents(s, "n@2", rig.Contents{"first": "", "slow": "", "late": ""})
		if unsure, ok := errors.AsType[*client.UnsureError](err); !ok || unsure.Version != 2 {
			t.Errorf("it ended with %#v", err)
		}
	})
}
