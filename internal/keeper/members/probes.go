package members

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var (
	pingProbeTask = &task.Kind{Name: "ping probes", Limit: 1}
	// earlyProbeTask is for hosts that are nearly silent. Most are only slow, and must not hold up the probes of the rest.
	earlyProbeTask = &task.Kind{Name: "early ping probes", Limit: 1}
	// refusalProbeTask is for [judge.Host.RefusesNewKeeper].
	refusalProbeTask = &task.Kind{Name: "ping probes after a refusal", Limit: 1}
)

const (
	keeperProbers = 2
	hostProbers   = 5
	// maxSeatlessAsked bounds how many silent hosts with no seat are probed in a round, since
	// keys are free. The others wait for a later round.
	maxSeatlessAsked = 8 * api.MaxPingProbe
)

// startPingProbes asks others whether they can reach the hosts that this keeper cannot.
func (s *Service) startPingProbes(kind *task.Kind, silent []catalog.Host, wide bool, asked judge.Time) {
	if len(silent) == 0 {
		return
	}
	s.Tasks.Start(kind, nil, func(ctx context.Context) error {
		next := time.After(s.Deadline.Beat()) // Or a round of refusals would be repeated at once.
		node.Rand.Shuffle(len(silent), func(i, j int) { silent[i], silent[j] = silent[j], silent[i] })
		v, seatless := s.View(), 0
		silent = slices.DeleteFunc(silent, func(h catalog.Host) bool {
			if v.Host(h.Num).Shelves > 0 {
				return false
			}
			seatless++
			return seatless > maxSeatlessAsked
		})
		batches, wide := slices.Collect(slices.Chunk(silent, api.MaxPingProbe)), wide || v.Reach.Wide()
		task.Each(len(batches), func(i int) { s.probeSilent(ctx, batches[i], wide, asked) })
		select {
		case <-next:
		case <-ctx.Done():
		}
		return nil
	})
}

var patientProbeTask = &task.Kind{Name: "patient ping probe", Limit: 1024}

// startPatientProbe has other keepers wait a whole grace for a silent host. An ordinary probe
// waits two beats and misses a slow host, which would be gone once its own keeper was cut off from it.
func (s *Service) startPatientProbe(v *view.View, w *Monitor, silent catalog.Host) {
	if len(v.Working) < 2 {
		return
	}
	s.Tasks.Start(patientProbeTask, silent.Num, func(ctx context.Context) error {
		asking, cancel := context.WithCancel(ctx)
		defer cancel()
		began, probers := time.Now(), probe.Keepers(s.View(), keeperProbers)
		req := api.PingProbeRequest{Hosts: []rpc.Peer{silent.Peer}, Within: s.Deadline.Grace()}
		task.Each(len(probers), func(i int) {
			reached, err := node.Ask(asking, s.Node, s.Deadline.SlowCallTimeout(), api.PingProbe, probers[i], req)
			if err != nil || !slices.Contains(reached, true) {
				return
			}
			if cancel(); time.Since(began) > s.Deadline.Prompt() { // A prompt answer is for the ordinary probes to find.
				w.locked(func(_ *host, now judge.Time) {
					w.history.AnsweredLate(now)
					w.reachedLateBy = probers[i].ID
				})
			}
		})
		pause.For(ctx, s.Deadline.GonePingInterval()-time.Since(began))
		return nil
	})
}

var patientHostProbeTask = &task.Kind{Name: "patient ping probe by hosts", Limit: 64}

// startPatientProbeByHosts is [Service.startPatientProbe] for keepers that may all be cut off. Hosts' word only has the silence doubted, which has an end.
func (s *Service) startPatientProbeByHosts(w *Monitor, silent catalog.Host) {
	s.Tasks.Start(patientHostProbeTask, silent.Num, func(ctx context.Context) error {
		began := time.Now()
		answered, reachedBy := s.askProbers(ctx, probe.Hosts(s.View(), hostProbers, silent.Num), []catalog.Host{silent}, s.Deadline.Grace())
		if byMajority(answered, reachedBy[0]) == judge.Reached {
			w.locked(func(_ *host, now judge.Time) { w.history.ReachedByHosts(now) })
		}
		pause.For(ctx, s.Deadline.GonePingInterval()-time.Since(began))
		return nil
	})
}

var restingProbeTask = &task.Kind{Name: "ping probes by resting keepers", Limit: 1}

// startRestingProbes passes the hosts that no working keeper reaches to a resting keeper that does.
func (s *Service) startRestingProbes(v *view.View, unreached []catalog.Host) {
	if len(unreached) == 0 || v.AllCanWork() {
		return
	}
	s.Tasks.Start(restingProbeTask, nil, func(ctx context.Context) error {
		s.passToReachers(ctx, probe.RestingKeepers(s.View(), keeperProbers), unreached, 0, func(h *host) bool {
			return !h.retired() && h.monitor.history.DoubtAge() < s.Deadline.LongDoubt()
		})
		pause.For(ctx, s.Deadline.Prompt())
		return nil
	})
}

// passToReachers passes each of some hosts to a prober that reaches it, if it stays silent here for a further wait and is still eligible.
func (s *Service) passToReachers(ctx context.Context, probers []rpc.Peer, hosts []catalog.Host, wait time.Duration, eligible func(*host) bool) {
	began, batches := time.Now(), slices.Collect(slices.Chunk(hosts, api.MaxPingProbe))
	task.Each(len(batches), func(i int) {
		_, reachedBy := s.askProbers(ctx, probers, batches[i], s.Deadline.Prompt())
		if !pause.For(ctx, wait) {
			return
		}
		for j, seen := range batches[i] {
			s.MonitorOf(seen.Num).locked(func(h *host, _ judge.Time) {
				unchanged := h.record.Peer == seen.Peer && h.monitor.heardAt.Before(began)
				if unchanged && len(reachedBy[j]) > 0 && eligible(h) && s.mayPassOn(h.monitor, h.record) {
					s.passToKeeper(h.record, reachedBy[j][0], s.absenceOf(h))
				}
			})
		}
	})
}

var goneProbeTask = &task.Kind{Name: "ping probes of gone hosts", Limit: 1}

// startGoneProbes looks for gone hosts that have come back where this keeper cannot reach them. One that another keeper
// reaches, and that stays silent here, is passed to that keeper. It is still gone, until it has proved its shelves there.
func (s *Service) startGoneProbes(v *view.View, gone []catalog.Host) {
	gone = slices.DeleteFunc(gone, func(h catalog.Host) bool {
		return h.Standing != api.Gone || h.Offences.BarReturn(s.Deadline, s.Catalog.Clock())
	})
	if len(gone) == 0 || len(v.Keepers) < 2 {
		return
	}
	s.Tasks.Start(goneProbeTask, nil, func(ctx context.Context) error {
		probers := probe.Keepers(s.View(), keeperProbers)
		if resting := probe.RestingKeepers(s.View(), keeperProbers); len(resting) > 0 && (len(probers) == 0 || node.Rand.IntN(2) == 0) {
			probers = resting
		}
		s.passToReachers(ctx, probers, gone, s.Deadline.PassOnAfter(), func(h *host) bool { return h.record.Standing == api.Gone })
		return nil
	})
}

var goneHostProbeTask = &task.Kind{Name: "ping probes of gone hosts by hosts", Limit: 1}

// startGoneProbesByHosts finds the gone hosts that only keepers miss. Readers and rebuilders can still use their slots.
func (s *Service) startGoneProbesByHosts(gone []catalog.Host) {
	if len(gone) == 0 {
		return
	}
	s.Tasks.Start(goneHostProbeTask, nil, func(ctx context.Context) error {
		began, batches := time.Now(), slices.Collect(slices.Chunk(gone, api.MaxPingProbe))
		task.Each(len(batches), func(i int) {
			answered, reachedBy := s.askProbers(ctx, probe.Hosts(s.View(), hostProbers, group.Vacant), batches[i], s.Deadline.Prompt())
			for j, record := range batches[i] {
				s.MonitorOf(record.Num).locked(func(h *host, _ judge.Time) { h.monitor.foundWhileGone = byMajority(answered, reachedBy[j]) })
			}
		})
		pause.For(ctx, s.Deadline.GonePingInterval()-time.Since(began))
		return nil
	})
}

func byMajority(answered int, reachedBy []identity.ID) judge.ProbeResult {
	switch {
	case answered == 0:
		return judge.NoProber
	case 2*len(reachedBy) >= answered:
		return judge.Reached
	}
	return judge.Missed
}

// reachInSwarm counts the silences of all keepers' hosts. When the keepers are cut off
// together, one that has few hosts may by chance miss only one of them. A host that some
// keeper reaches casts no doubt on the others, or one keeper's failure would stop them all.
func reachInSwarm(v *view.View) (reach judge.Reach) {
	for h := range v.All() {
		result := judge.Missed
		if h.Status.OnlyByHosts {
			result = judge.Reached
		}
		if !h.Retired() {
			reach.Count(h.Shelves, h.Status.Standing == api.Silent, result)
		}
	}
	return reach
}

// probeSilent believes any keeper that has reached a host, and in an ordinary loss any keeper
// that has missed it. Keepers may all be cut off together, so only hosts can confirm a wide
// silence. Hosts may lie, so they are drawn by seats and their majority decides. No report
// counts against a host that answers this keeper.
func (s *Service) probeSilent(ctx context.Context, silent []catalog.Host, wide bool, asked judge.Time) {
	answered, byKeepers := s.askProbers(ctx, probe.Keepers(s.View(), keeperProbers), silent, s.Deadline.Prompt())
	byHosts := make([][]identity.ID, len(silent))
	if wide || answered == 0 {
		answered, byHosts = s.askProbers(ctx, probe.Hosts(s.View(), hostProbers, group.Vacant), silent, s.Deadline.Prompt())
	}
	for i, record := range silent {
		result, keeper := byMajority(answered, byHosts[i]), identity.ID{}
		if len(byKeepers[i]) > 0 {
			result, keeper = judge.Reached, byKeepers[i][0]
		}
		s.MonitorOf(record.Num).locked(func(h *host, now judge.Time) {
			history := h.monitor.history
			if !history.Silent(now) && !history.RefusesNewKeeper() {
				return // The host has answered since, or still has time to.
			} else if result == judge.Missed && history.ProbeResult() == judge.NotAsked {
				s.News.Raise() // Repair waits for this.
			}
			history.NoteProbe(asked, result)
			h.monitor.reachedBy = keeper
		})
	}
}

// askProbers returns how many probers answered, and which of them reached each host. Once most
// of them agree about every host it waits no longer, so a slow prober does not delay a repair.
func (s *Service) askProbers(ctx context.Context, probers []rpc.Peer, hosts []catalog.Host, within time.Duration) (answered int, reachedBy [][]identity.ID) {
	req := api.PingProbeRequest{Within: within}
	for _, h := range hosts {
		req.Hosts = append(req.Hosts, h.Peer)
	}
	reachedBy = make([][]identity.ID, len(hosts))
	inDoubt := func(by []identity.ID) bool { return 2*max(len(by), answered-len(by)) <= len(probers) }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex
	task.Each(len(probers), func(nth int) {
		result, err := node.Ask(ctx, s.Node, 2*req.Within, api.PingProbe, probers[nth], req)
		if err != nil || len(result) != len(hosts) {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		answered++
		for i, reached := range result {
			if reached {
				reachedBy[i] = append(reachedBy[i], probers[nth].ID)
			}
		}
		if !slices.ContainsFunc(reachedBy, inDoubt) {
			cancel()
		}
	})
	return answered, reachedBy
}

// answerPingProbe pings some hosts for another keeper.
func (s *Service) answerPingProbe(ctx context.Context, _ rpc.Caller, req api.PingProbeRequest) ([]bool, error) {
	if len(req.Hosts) > api.MaxPingProbe {
		return nil, rpc.Errorf(rpc.Usage, "a probe names at most %d hosts", api.MaxPingProbe)
	}
	reached := probe.Ping.Run(ctx, s.Node, req)
	if err := s.Health.CallError(); err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "this keeper cannot make calls: %v", err) // so it would miss any host
	}
	return reached, nil
}
