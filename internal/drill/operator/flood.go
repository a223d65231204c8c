package operator

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

const (
	floodClients  = 3 // and the gateway, if there is one
	floodFileSize = 16 << 10
)

// Flood is far too many stores. It encodes as JSON, so that it can run in a process
// of its own, where it cannot starve the drill's readers, ledger and liars.
type Flood struct {
	Config   Config
	Code     erasure.Code
	Deadline settings.Deadline
	Waves    [][]uint64 // the seeds of the files that begin together
	Gap      time.Duration
}

// NewFlood returns a flood of the same swarm.
func (o *Operators) NewFlood(waves [][]uint64, gap time.Duration) Flood {
	return Flood{Config: o.config, Code: o.settings.Code, Deadline: o.settings.Deadline, Waves: waves, Gap: gap}
}

// Run records every store, and tells acked of each file as it is acknowledged.
// It needs no keeper to be up when it begins.
func (f Flood) Run(ctx context.Context, acked func(load.File)) error {
	o := &Operators{config: f.Config, settings: settings.Network{Code: f.Code, Deadline: f.Deadline}, partSize: slot.DefaultPartSize} // Its files are small.
	var endpoints []Endpoint
	for range floodClients {
		endpoint, err := o.NewClient()
		if err != nil {
			return err
		}
		defer endpoint.Close()
		endpoints = append(endpoints, endpoint)
	}
	if f.Config.Gateway != "" {
		endpoints = append(endpoints, load.NewGateway(f.Config.Gateway))
	}
	var stores sync.WaitGroup
	defer stores.Wait()
	for _, wave := range f.Waves {
		for i, seed := range wave {
			file := load.NewFile(seed, floodFileSize)
			stores.Go(func() {
				if o.Store(ctx, endpoints[i%len(endpoints)], record.Flood, file) {
					acked(file)
				}
			})
		}
		load.Sleep(ctx, f.Gap)
	}
	return nil
}

// Adopt has the traffic and the last reading include a file that another client stored.
func (o *Operators) Adopt(file load.File) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.acked = append(o.acked, file)
}
