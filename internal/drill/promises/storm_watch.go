package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/verdict"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// pollEvery is by how much a heal time may be overstated, beside the poll itself. It is longer while hundreds of
// groups wait, since to ask about them without a pause takes a core from the swarm. The last heals are not among those.
func (s *storm) pollEvery() time.Duration {
	return max(s.p.Deadline/200, 200*time.Millisecond) * time.Duration(max(1, min(len(s.losses.Waiting())/100, 8)))
}

// awaitWhole waits until the swarm is whole, and then learns who holds every file.
func (s *storm) awaitWhole(ctx context.Context) error {
	for start := time.Now(); ; {
		status, err := s.bed.status(ctx)
		there := len(slices.DeleteFunc(status.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good && h.Standing != api.Slow }))
		if err == nil && there == s.p.Hosts && status.SlotsLost == 0 {
			break
		} else if time.Since(start) > 2*s.p.Deadline {
			return errors.Join(err, fmt.Errorf("the swarm does not settle: %d of %d hosts are there, %d slots lost", there, s.p.Hosts, status.SlotsLost))
		} else if err := load.Sleep(ctx, s.pollEvery()); err != nil {
			return err
		}
	}
	for _, file := range s.traffic.Archive {
		s.losses.Expect(file.CID)
	}
	return s.rollCall(ctx)
}

// pass watches for a while, and returns when it read the meters afterwards.
func (s *storm) pass(ctx context.Context, d time.Duration) (record.Time, error) {
	start := time.Now()
	if err := s.watch(ctx, func() bool { return time.Since(start) >= d }); err != nil {
		return 0, err
	}
	return s.readMeters()
}

// readMeters records the running totals at the edge of a phase, and returns the time.
func (s *storm) readMeters() (record.Time, error) {
	// The liar reads from the host behind it, which would count those bytes as sent. A reboot resets a host's counts.
	totals, err := s.bed.meters(slices.DeleteFunc(s.hosts(), func(h *node) bool {
		return h == s.liar || slices.Contains(s.victims, h) || slices.Contains(s.rebooting, h)
	}))
	s.note(totals)
	s.traffic.NoteRestores()
	return record.Now(), err
}

func (s *storm) note(values map[record.Meter]int64) {
	for meter, value := range values {
		s.Record.Write(record.Record{Readings: []record.Reading{{At: record.Now(), Meter: meter, Value: value}}})
	}
}

// watch polls until done says so.
func (s *storm) watch(ctx context.Context, done func() bool) error {
	for {
		s.poll(ctx)
		most := map[record.Role]int64{}
		for _, n := range s.allNodes() {
			most[n.role] = max(most[n.role], n.Memory())
		}
		s.note(map[record.Meter]int64{record.HostMemory: most[record.Host], record.KeeperMemory: most[record.Keeper]})
		if done() {
			return nil
		} else if err := load.Sleep(ctx, s.pollEvery()); err != nil {
			return err
		}
	}
}

// poll asks about one file of each waiting group, and about the others only if
// that one has moved. A failed poll just leaves the clock running.
func (s *storm) poll(ctx context.Context) {
	others := map[string][]string{}
	for _, batch := range s.losses.Waiting() {
		others[batch[0]] = batch[1:]
	}
	moved, _ := s.ask(ctx, slices.Collect(maps.Keys(others)))
	var rest []string
	for _, cid := range moved {
		rest = append(rest, others[cid]...)
	}
	s.ask(ctx, rest)
}

// rollCall asks about every file.
func (s *storm) rollCall(ctx context.Context) error {
	_, err := s.ask(ctx, s.losses.Files())
	return err
}

// ask records the answers that are news, and returns their files. The others would
// make the record of a long storm gigabytes long.
func (s *storm) ask(ctx context.Context, cids []string) (news []string, _ error) {
	began := record.Now()
	reports, err := s.bed.stat(ctx, cids)
	when := record.Since(began)
	for _, report := range reports {
		if seats := operator.SeatsOf(report, when); s.losses.Observe(seats) {
			s.Record.Write(record.Record{Seats: []record.Seats{seats}})
			news = append(news, seats.CID)
		}
	}
	return news, err
}

// statEach asks about several files at once, since a poll's own time counts towards the heal time.
func statEach(ctx context.Context, cids []string, stat func(context.Context, slot.ContentID) (api.FileReport, error)) ([]api.FileReport, error) {
	const atOnce = 16
	reports, errs := make([]api.FileReport, len(cids)), make([]error, len(cids))
	load.Each(ctx, cids, atOnce, func(ctx context.Context, i int, text string) error {
		cid, _ := slot.ParseContentID(text) // A file has been acknowledged under it.
		reports[i], errs[i] = stat(ctx, cid)
		return nil
	})
	return reports, cmp.Or(append(errs, ctx.Err())...)
}

// awaitHealing returns once all victims have left and no slot is lost, or it is time
// to give up. Its first result is what it gave up on.
func (s *storm) awaitHealing(ctx context.Context, allLeft *atomic.Bool) (unfinished, err error) {
	start, told, deadline := time.Now(), time.Now(), s.p.Deadline
	end := ending{losses: s.losses, rollCall: func() (err error) {
		s.healed, err = s.readMeters()
		return errors.Join(err, s.rollCall(ctx))
	}}
	waitingFor := errors.New("the last hosts to leave")
	err = s.watch(ctx, func() bool {
		if allLeft.Load() {
			waitingFor = end.pending()
		}
		if waitingFor != nil && time.Since(told) >= deadline/6 {
			told = time.Now()
			h := s.losses.Healing(record.Now())
			s.log.Printf("%.2f deadlines in: %d of %d lost slots healed", float64(told.Sub(start))/float64(deadline), h.Lost-h.Unhealed, h.Lost)
			if h.Unhealed == 0 || told.Sub(start) > deadline {
				s.log.Printf("waiting for %v", waitingFor)
			}
		}
		return waitingFor == nil || time.Since(start) > s.p.deadlines(s.p.GiveUp)
	})
	if waitingFor != nil {
		unfinished = fmt.Errorf("the storm did not end in %v deadlines: it was waiting for %w", s.p.GiveUp, waitingFor)
	}
	return unfinished, err
}

// ending decides when a storm is over, once all victims have left.
type ending struct {
	losses *verdict.Losses
	// rollCall asks about every file, and so finds slots that had moved to a victim unseen.
	rollCall func() error

	counted bool // a roll call has found no slot lost, and none has been since
}

// pending returns what the storm still waits for, or nil if it is over.
//
// A roll call is long, and files are stored all through it. They must be reported
// too, but the next poll does that. Another roll call would only let in more.
func (e *ending) pending() error {
	if !e.counted && len(e.losses.Waiting()) == 0 {
		if err := e.rollCall(); err != nil {
			return fmt.Errorf("a roll call of all files: %w", err)
		}
		e.counted = true
	}
	lost, unreported := e.losses.Outstanding()
	switch {
	case len(lost) > 0:
		e.counted = false
		return fmt.Errorf("%d lost slots: %s", len(lost), firstFew(lost))
	case len(unreported) > 0:
		return fmt.Errorf("%d stored files of which stat has given no full report: %s", len(unreported), firstFew(unreported))
	case !e.counted:
		return errors.New("a roll call of all files")
	}
	return nil
}

func firstFew(items []string) string {
	const few = 3
	if len(items) > few {
		items = append(items[:few:few], "...")
	}
	return strings.Join(items, "; ")
}
