package promises

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// The faults of names bring their own load. In each of some rounds, two machines race to create one key of a name, and
// each creates a key of its own. One of them may be killed meanwhile. Then a new machine reads the name, and an old version of it.

const (
	nameRounds = 9
	// versionsInRound is the most that a round makes: one for the raced key, and one for each writer's own.
	versionsInRound = 3
	// nameRound is about how long a round's writes take, so that a kill within it can fall between any two of their steps.
	nameRound = 3 * time.Second
)

// useName returns a fault that runs that load, and sets off another fault in the midst of every so many rounds.
func useName(every int, disturb func(*nameUser) error) func(*strike) error {
	return func(s *strike) error {
		u := &nameUser{strike: s, label: fmt.Sprintf("%s-%x", s.kind, s.rng.Uint32())}
		s.oneSet.Lock()
		s.atEnd = append(s.atEnd, func(ctx context.Context) { u.read(ctx, record.NameRead{Last: true}) })
		s.oneSet.Unlock()
		return s.misdeed(func() error {
			for round, end := 1, time.Now().Add(s.deadline()); round <= nameRounds && time.Now().Before(end); round++ {
				if err := u.round(round, round%every == 0, disturb); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

func nothingMore(*nameUser) error { return nil }

func killSomeKeepers(u *nameUser) error {
	return u.silence(pick(u.rng, []which{one, one, all})(u.strike), kill, moment)
}

func loseCatalog(u *nameUser) error { return keeperEmptyDisk(all)(u.strike) }

// readWithNoKeeper kills every keeper, and meanwhile reads each number that the round's writes may have tried for.
// Later reads check that those which were given have not changed.
func (u *nameUser) readWithNoKeeper() error {
	first := slices.Max(append(u.seen, 1))
	read := func() error {
		for number := first; number <= first+versionsInRound; number++ {
			u.read(client.WithoutRetries(u.ctx), record.NameRead{Pinned: true, Version: number})
		}
		return nil
	}
	stop, start := kill(u.strike, u.keepers)
	return u.during(u.fault(u.keepers, record.Down), stop, read, start)
}

type nameUser struct {
	*strike
	label string
	seen  []uint64 // versions that have been read
}

// nameMachine is a machine with a client of its own.
type nameMachine struct {
	*client.Client
	kill func()
}

func (u *nameUser) newMachine(ctx context.Context, options ...client.Option) (context.Context, nameMachine) {
	sockets := u.swarm.(*simulated).swarm.NewMachine()
	c, err := client.Open(u.swarm.config(), append(options, client.WithDialer(sockets.Dial))...)
	if err != nil {
		panic(err) // The run's own clients have opened that config.
	}
	ctx, cancel := context.WithTimeout(ctx, u.grace())
	return ctx, nameMachine{c, func() { sockets.Close(); cancel() }}
}

func (m nameMachine) close() {
	m.Close()
	m.kill()
}

func (u *nameUser) round(number int, disturbed bool, disturb func(*nameUser) error) (err error) {
	var writes sync.WaitGroup
	var machines []nameMachine
	for i := range 2 {
		ctx, m := u.newMachine(u.ctx)
		machines = append(machines, m)
		writes.Go(func() {
			value := fmt.Sprintf("round %d, writer %d", number, i)
			u.write(ctx, m, fmt.Sprint("raced/", number), value)
			u.write(ctx, m, fmt.Sprint("own/", number, "/", i), value)
		})
	}
	if u.sleep(time.Duration(u.rng.Int64N(int64(nameRound)))); u.rng.IntN(2) == 0 {
		pick(u.rng, machines).kill()
	}
	if disturbed {
		err = disturb(u)
	}
	writes.Wait()
	for _, m := range machines {
		m.close()
	}
	if u.read(u.ctx, record.NameRead{}); len(u.seen) > 0 {
		u.read(u.ctx, record.NameRead{Pinned: true, Version: pick(u.rng, u.seen)})
	}
	u.sleep(u.draw(length{0, 0.2}))
	return err
}

func (u *nameUser) write(ctx context.Context, m nameMachine, key, value string) {
	w, began := record.NameWrite{Name: u.label, Key: key, Value: value}, record.Now()
	name, errName := m.OpenName(u.label)
	content, err := m.Upload(ctx, strings.NewReader(value))
	if err = errors.Join(errName, err); err == nil {
		w.Version, err = name.Apply(ctx, client.Change{Object: client.Object{Key: key, Content: content}, If: client.IfAbsent})
	}
	w.Span, w.Outcome = record.Since(began), operator.Outcome(ctx, err)
	u.Record.Write(record.Record{NameWrites: []record.NameWrite{w}})
}

// read makes and records the read that r describes. If the name needs a resume, it does as its operator would, and reads again.
func (u *nameUser) read(ctx context.Context, r record.NameRead) {
	var hosts []string
	for _, host := range u.hosts() {
		hosts = append(hosts, host.addr.String())
	}
	ctx, m := u.newMachine(ctx, client.WithHosts(hosts...))
	defer m.close()
	r.Name, r.From = u.label, record.Now()
	err := readName(ctx, m.Client, &r)
	if name, _ := m.OpenName(u.label); errors.Is(err, client.ErrCatalogLost) {
		_, err = name.Resume(ctx)
		if r.Unresumed = err != nil; err == nil {
			err = readName(ctx, m.Client, &r)
		}
	}
	r.InDoubt = errors.Is(err, client.ErrVersionInDoubt)
	if r.To, r.Outcome = record.Now(), operator.Outcome(ctx, err); err == nil {
		u.seen = append(u.seen, r.Version)
	}
	u.Record.Write(record.Record{NameReads: []record.NameRead{r}})
}

// readName fills in a read's version and contents.
func readName(ctx context.Context, c *client.Client, r *record.NameRead) error {
	text := r.Name
	if r.Pinned {
		text += fmt.Sprint("@", r.Version)
	}
	name, err := c.OpenName(text)
	if err != nil {
		return err
	}
	version, err := name.Snapshot(ctx)
	if err != nil {
		return err
	}
	r.Version, r.Contents = version.Version(), map[string]string{}
	for object, err := range version.List(ctx, client.ListOptions{}) {
		var value strings.Builder
		if err == nil {
			err = c.CopyContent(ctx, object.Content, &value, 0, object.Content.Size())
		}
		if err != nil {
			return err
		}
		r.Contents[object.Key] = value.String()
	}
	return nil
}
