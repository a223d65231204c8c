package keeper_test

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
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestEachWriteToOneKeyIsInTheVersionThatItWasGiven(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n := s.name("n")
		var versions [8]uint64
		var errs [len(versions)]error
		var writers sync.WaitGroup
		for i := range versions {
			writers.Go(func() { versions[i], errs[i] = s.apply(n, s.change("key", fmt.Sprint(i))) })
		}
		writers.Wait()
		s.must(errors.Join(errs[:]...))
		for i, version := range versions {
			s.wantContents(fmt.Sprint("n@", version), contents{"key": fmt.Sprint(i)})
		}
	})
}

// inOneBatch has some writes wait together behind one of the key "first".
func (s *swarm) inOneBatch(n *client.Name, writes ...func()) {
	var writers sync.WaitGroup
	first := s.change("first", "")
	start := sync.OnceFunc(func() {
		for _, write := range writes {
			writers.Go(write)
			time.Sleep(time.Millisecond)
		}
	})
	first.If = func(*client.Object) error { start(); return nil }
	_, err := s.apply(n, first)
	writers.Wait()
	s.must(err)
}

func TestACancelledWriteDoesNotLandOnALaterOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n, elsewhere := s.name("n"), s.name("n")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // like the others, so as to share their version
		defer cancel()
		overtake := sync.OnceFunc(func() {
			cancel()
			s.apply(elsewhere, s.change("key", "later"))
		})
		beside := s.change("beside", "")
		beside.If = func(*client.Object) error { overtake(); return nil }
		s.inOneBatch(n, func() { n.Apply(ctx, s.change("key", "cancelled")) }, func() { s.apply(n, beside) })
		s.wantContents("n", contents{"first": "", "beside": "", "key": "later"})
	})
}

func TestARefusedWriteStoresNoPack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n, data := s.name("n"), random(client.MaxPacked)
		s.write(n, contents{"a": ""})
		refused := s.change("a", string(data))
		refused.If = client.IfAbsent
		if _, err := s.apply(n, refused, s.change("b", string(data[1:]))); !errors.Is(err, client.ErrKeyExists) {
			t.Fatal(err)
		}
		if _, err := s.client.Stat(t.Context(), merkle.Sum(data)); client.CodeOf(err) != client.NotFound {
			t.Errorf("a look-up of its pack gives %v", err)
		}
	})
}

func TestAnObjectThatIsReadAndChangedIsWrittenAsItIs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n := s.name("n")
		s.write(n, contents{"a": "old"})
		object, err := s.snapshotOf("n").Stat(t.Context(), "a")
		s.must(err)
		object.Content = s.change("", "new").Content
		_, err = s.apply(n, client.Change{Object: object})
		s.must(err)
		if object, err = s.snapshotOf("n").Stat(t.Context(), "a"); err != nil || object.MD5 != md5.Sum([]byte("new")) {
			t.Errorf("the new bytes have the ETag %s (%v)", object.ETag(), err)
		}
		object.Modified = time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC)
		if _, err := s.apply(n, client.Change{Object: object}); client.CodeOf(err) != client.Usage {
			t.Errorf("a date that a name cannot hold: %v", err)
		}
	})
}

func TestASlowWriterGetsItsTurnBesideASteadyOne(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		steady, slow := s.name("n"), s.change("slow", "")
		slow.If = func(*client.Object) error { s.apply(steady, s.change("steady", "")); return nil } // One write comes during each try.
		_, err := s.name("n").Apply(t.Context(), slow)
		s.must(err)
	})
}

// B1442
func TestAStuckWriterLosesItsTurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		changes, tries := make([]client.Change, 1000), 0
		for i := range changes {
			changes[i].Key = fmt.Sprint("a path that is long enough ", i)
		}
		var other error
		changes[0].If = func(*client.Object) error {
			if tries++; tries == 2 { // It has its turn, and sends nothing until another writer has ended.
				_, other = s.name("n").Apply(t.Context(), s.change("other", ""))
			}
			return nil
		}
		_, err := s.name("n").Apply(t.Context(), changes...)
		s.must(err)
		s.must(other)
	})
}

// B1442. Each try of a large batch stores the nodes of its tree anew.
func TestALargeBatchPaysForNoLostRace(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		steady, changes, tries := s.name("n"), make([]client.Change, 1000), 0
		for i := range changes {
			changes[i].Key = fmt.Sprint("a path that is long enough ", i)
		}
		var others sync.WaitGroup
		changes[0].If = func(*client.Object) error {
			tries++
			others.Go(func() { s.write(steady, contents{"steady": ""}) })
			time.Sleep(time.Second)
			return nil
		}
		_, err := s.name("n").Apply(t.Context(), changes...)
		if others.Wait(); err != nil || tries > 2 { // The first only finds that it needs a turn.
			t.Errorf("it took %d tries: %v", tries, err)
		}
	})
}

// B2004
func TestACopyOfALostKeyIsRefused(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		lost := s.put(200_000)
		s.write(s.name("n"), contents{"lost": string(lost.data), "sound": "bytes"})
		s.spoilSlots(s.packAs(slot.Entry{}, lost.data).Entry)
		if _, err := s.apply(s.name("n"), client.Change{Object: client.Object{Key: "sound"}, From: "lost"}); client.CodeOf(err) != client.Unavailable {
			t.Errorf("the copy ended with %v", err)
		}
	})
}

// B2005
func TestNewBytesDoNotInheritTheSumsOfTheOld(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		for key, keep := range map[string]func(c *client.Change, old client.Object){
			"object":     func(c *client.Change, old client.Object) { old.Content = c.Content; c.Object = old },
			"attributes": func(c *client.Change, old client.Object) { c.Attributes = old.Attributes },
			"describe": func(c *client.Change, _ client.Object) {
				c.Describe = func(_, current *client.Object) (client.Attributes, error) { return current.Attributes, nil }
			},
		} {
			write := func(c client.Change) client.Object {
				_, err := s.apply(s.name("n"), c)
				s.must(err)
				object, err := s.snapshotOf("n").Stat(t.Context(), key)
				s.must(err)
				return object
			}
			first, second := s.change(key, "old"), s.change(key, "new")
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
		s := newSwarm(t)
		n, stuck := s.name("n"), s.change("patient", "")
		wait := sync.OnceFunc(func() { time.Sleep(50 * time.Second) })
		stuck.If = func(*client.Object) error { wait(); return nil }
		var patient sync.WaitGroup
		patient.Go(func() { s.apply(n, stuck) })
		time.Sleep(time.Second)
		began := time.Now()
		if _, err := n.Apply(t.Context(), s.change("impatient", "")); err != nil || time.Since(began) > 10*time.Second {
			t.Errorf("it ended with %v after %v", err, time.Since(began))
		}
		patient.Wait()
		s.wantContents("n", contents{"patient": "", "impatient": ""})
	})
}

// B2007
func TestAWriteThatIsGivenUpNamesTheVersionThatMayHaveIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		n, slow := s.name("n"), s.change("slow", "")
		slow.If = func(*client.Object) error { time.Sleep(20 * time.Second); return nil }
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var err error
		s.inOneBatch(n, func() { _, err = n.Apply(ctx, s.change("late", "")) }, func() { s.apply(n, slow) })
		s.wantContents("n@2", contents{"first": "", "slow": "", "late": ""})
		if unsure, ok := errors.AsType[*client.UnsureError](err); !ok || unsure.Version != 2 {
			t.Errorf("it ended with %#v", err)
		}
	})
}
