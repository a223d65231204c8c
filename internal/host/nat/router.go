package nat

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// lease is how long a port stays open after its host has crashed. It is
	// renewed four times as often, so a renewal or two may fail.
	lease = time.Hour
	// unmapTimeout is how long a stopping host waits for its router to close the port.
	unmapTimeout = 2 * time.Second
)

// router keeps one port forwarded.
type router struct {
	searchAt   string
	renewEvery time.Duration
	log        *slog.Logger

	mu      sync.Mutex
	gateway *gateway // nil until a port is forwarded
	mapping mapping
}

type mapping struct {
	outside uint16
	inside  netip.AddrPort
}

func newRouter(searchAt string, log *slog.Logger) *router {
	return &router{searchAt: searchAt, renewEvery: lease / 4, log: log}
}

// forward has the first of ports that is free lead to inside. It returns that
// port, with the router's outside address if the router knows it. It asks
// afresh each time: the router may have restarted, or be another.
func (r *router) forward(ctx context.Context, inside netip.AddrPort, ports []uint16) (netip.AddrPort, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	g, err := discover(ctx, r.searchAt, inside.Addr())
	if err != nil {
		return netip.AddrPort{}, err
	}
	if r.gateway != nil && r.mapping.inside != inside {
		r.release(ctx)
	} else if r.gateway != nil {
		ports = slices.Concat([]uint16{r.mapping.outside}, ports)
	}
	for _, port := range ports {
		m := mapping{port, inside}
		if err = g.add(ctx, m); err == nil {
			if r.mapping != m {
				r.log.Info("the router forwards a port", "outside", port, "inside", inside)
			}
			r.gateway, r.mapping = g, m
			return netip.AddrPortFrom(g.outside(ctx), port), nil
		} else if fault := faultOf(err); fault != portTaken && fault != portReserved {
			break
		}
	}
	return netip.AddrPort{}, explain(err)
}

// run renews the port until ctx ends, and then closes it. A renewal that is under way has time to finish,
// or the router could act on it last and leave the port open.
func (r *router) run(ctx context.Context) {
	renewing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(unmapTimeout, cancel) })
	for pause.For(ctx, r.renewEvery) {
		r.renew(renewing)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.release(context.WithoutCancel(ctx))
}

// renew may fail: if the port closes, the pings stop and the host locates itself anew.
func (r *router) renew(ctx context.Context) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.gateway == nil {
		return
	}
	if err := r.gateway.add(ctx, r.mapping); err != nil && ctx.Err() == nil {
		r.log.Warn("cannot renew the forwarded port; trying again later", "error", explain(err))
	}
}

func (r *router) release(ctx context.Context) {
	if r.gateway == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, unmapTimeout)
	defer cancel()
	_ = r.gateway.remove(ctx, r.mapping) // At worst, its lease runs out.
	r.gateway, r.mapping = nil, mapping{}
}
