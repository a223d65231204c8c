package links

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// A timeline shows where the time of one transfer goes, by the kernel's counts. See journal/where-a-stores-time-goes.md.

// sample is the counts at one moment.
type sample struct {
	at       time.Time
	up, down map[netip.Addr]netns.Carried
	cpu      map[netip.Addr]time.Duration // of hosts
	bed      time.Duration                // the processor time of the drill, which delays the packets
}

// withTimeline returns do, changed to print a timeline of an operator's link and the hosts if [Params.Timeline] asks for one.
func (s *stage) withTimeline(operator netip.Addr, do func() error) func() error {
	if s.Timeline == 0 {
		return do
	}
	return func() error {
		first, err := s.sample()
		if err != nil {
			return err
		}
		probe, err := startProbe()
		if err != nil {
			return err
		}
		ended, samples := make(chan error, 1), []sample{first}
		go func() { ended <- do() }()
		tick := time.NewTicker(s.Timeline)
		defer tick.Stop()
		for running := true; running; {
			select {
			case err = <-ended:
				running = false
			case <-tick.C:
			}
			if next, err := s.sample(); err == nil { // A sample that fails leaves a longer step.
				samples = append(samples, next)
			}
		}
		trips := probe.stop()
		s.report("  idle links", "round trip p50 %d ms, p99 %d; any more than %v is the test bed's", trips.Percentile(50).Milliseconds(), trips.Percentile(99).Milliseconds(), s.RoundTrip)
		s.printSteps(operator, samples)
		s.printShares(operator, samples)
		return err
	}
}

func (s *stage) sample() (_ sample, err error) {
	m := sample{at: time.Now(), cpu: map[netip.Addr]time.Duration{}, bed: swarm.OwnCPU()}
	m.up, m.down, err = s.network.Carried()
	for _, h := range s.swarm.Hosts() {
		m.cpu[h.IP()] = h.CPU()
	}
	return m, err
}

// span is the time between two samples.
type span struct{ from, to sample }

func (p span) time() time.Duration { return p.to.at.Sub(p.from.at) }

func (p span) bytes(a netip.Addr) (up, down int64) {
	return p.to.up[a].Bytes - p.from.up[a].Bytes, p.to.down[a].Bytes - p.from.down[a].Bytes
}

func (p span) drops(addrs ...netip.Addr) (drops int64) {
	for _, a := range addrs {
		drops += p.to.up[a].Drops - p.from.up[a].Drops + p.to.down[a].Drops - p.from.down[a].Drops
	}
	return drops
}

// busy returns the percentage of the time in which each direction of a link was sending.
func (p span) busy(a netip.Addr, rate unit.Rate) (up, down float64) {
	sent, received := p.bytes(a)
	most := float64(max(rate.In(p.time()), 1)) / 100
	return float64(sent) / most, float64(received) / most
}

// spread is some hosts' percentages, in order.
type spread []float64

func (s spread) at(percent int) float64 { return s[(len(s)-1)*percent/100] }

// hostShares returns how busy some hosts' links and processors were.
func (s *stage) hostShares(p span, hosts []netip.Addr) (up, down, computing spread) {
	for _, h := range hosts {
		u, d := p.busy(h, s.Swarm.Link)
		up, down, computing = append(up, u), append(down, d), append(computing, 100*(p.to.cpu[h]-p.from.cpu[h]).Seconds()/p.time().Seconds())
	}
	return slices.Sorted(slices.Values(up)), slices.Sorted(slices.Values(down)), slices.Sorted(slices.Values(computing))
}

func (s *stage) printSteps(operator netip.Addr, samples []sample) {
	for i := range samples[1:] {
		p := span{samples[i], samples[i+1]}
		up, down := p.busy(operator, s.OperatorLink)
		hostsUp, hostsDown, _ := s.hostShares(p, s.hostIPs())
		s.report("  step", "%5.2f s: operator %3.0f%% up, %3.0f%% down, %4d drops; the busiest host %3.0f%% up, %3.0f%% down; hosts %4d drops; delay line %.1f cores",
			p.to.at.Sub(samples[0].at).Seconds(), up, down, p.drops(operator), hostsUp.at(100), hostsDown.at(100), p.drops(s.hostIPs()...), (p.to.bed-p.from.bed).Seconds()/p.time().Seconds())
	}
}

// printShares takes a host to begin at a hundredth of its bytes, and to end a hundredth before their end. It leaves out
// those that moved under a tenth as much as the busiest.
func (s *stage) printShares(operator netip.Addr, samples []sample) {
	moved := func(h netip.Addr, by int) int64 {
		up, down := span{samples[0], samples[by]}.bytes(h)
		return up + down
	}
	last, most := len(samples)-1, int64(0)
	for _, h := range s.hostIPs() {
		most = max(most, moved(h, last))
	}
	hosts := slices.DeleteFunc(s.hostIPs(), func(h netip.Addr) bool { return 10*moved(h, last) < most })
	reached := func(percent int64) (steps spread) {
		for _, h := range hosts {
			step := 0
			for ; 100*moved(h, step) < percent*moved(h, last); step++ {
			}
			steps = append(steps, float64(step))
		}
		return slices.Sorted(slices.Values(steps))
	}
	seconds := func(step float64) float64 { return samples[int(step)].at.Sub(samples[0].at).Seconds() }
	began, ended := reached(1), reached(99)
	s.report("  hosts", "of %d, half, 90%% and all had begun at %.1f, %.1f and %.1f s, and ended at %.1f, %.1f and %.1f s",
		len(hosts), seconds(began.at(50)), seconds(began.at(90)), seconds(began.at(100)), seconds(ended.at(50)), seconds(ended.at(90)), seconds(ended.at(100)))
	p := span{samples[0], samples[int(ended.at(90))]}
	up, down := p.busy(operator, s.OperatorLink)
	hostsUp, hostsDown, computing := s.hostShares(p, hosts)
	s.report("  until 90%", "operator %.0f%% up, %.0f%% down; the median host (and the busiest) %.0f%% (%.0f%%) up, %.0f%% (%.0f%%) down, %.0f%% (%.0f%%) of a core",
		up, down, hostsUp.at(50), hostsUp.at(100), hostsDown.at(50), hostsDown.at(100), computing.at(50), computing.at(100))
}

// probe times packets between two links that carry nothing else. That shows whether the machine keeps up with the delay line.
type probe struct {
	from, to *net.UDPConn
	cancel   func()
	trips    load.Latencies
}

func startProbe() (_ *probe, err error) {
	p := new(probe)
	if p.from, err = net.ListenUDP("udp", &net.UDPAddr{IP: swarm.OperatorIP(maxOperators - 1).AsSlice()}); err != nil {
		return nil, err
	} else if p.to, err = net.ListenUDP("udp", &net.UDPAddr{IP: swarm.OperatorIP(maxOperators - 2).AsSlice()}); err != nil {
		p.from.Close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel = cancel
	began := time.Now()
	go func() {
		for load.Sleep(ctx, 20*time.Millisecond) == nil {
			_, _ = p.from.WriteTo(binary.BigEndian.AppendUint64(nil, uint64(time.Since(began))), p.to.LocalAddr()) // A lost one is no sample.
		}
	}()
	go func() {
		for sent := make([]byte, 8); ; p.trips.Add(2 * (time.Since(began) - time.Duration(binary.BigEndian.Uint64(sent)))) {
			if _, err := p.to.Read(sent); err != nil {
				return
			}
		}
	}()
	return p, nil
}

// stop returns twice the time that each packet took.
func (p *probe) stop() *load.Latencies {
	p.cancel()
	p.from.Close()
	p.to.Close()
	return &p.trips
}
