package metrics

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/host"
)

// Host is what monitoring asks of a host.
type Host interface {
	Ready(context.Context) error
	Readings() host.Readings
}

// OfHost reports a host's own view of itself.
func OfHost(h Host) Node {
	return Node{"host", h.Ready, []prometheus.Collector{collect(func(_ context.Context, r report) { r.host(h.Readings()) })}}
}

func (r report) host(h host.Readings) {
	r.gauge("host_used_bytes", "Disk that its shelves take.", float64(h.Used))
	r.gauge("host_free_bytes", "Disk that it would still take.", float64(h.Free))
	r.gauge("host_shelves", "Shelves on its disk.", float64(h.Shelves))
	r.gauge("host_shelves_damaged", "Shelves that it knows to be damaged.", float64(h.Damaged))
	r.gauge("host_shelves_building", "Shelves that it is rebuilding.", float64(h.Building))
	r.gauge("host_reads_running", "Reads that it is serving.", float64(h.Reads))
	r.gauge("host_uploads_running", "Slots that it is taking.", float64(h.Uploads))
	for direction, flow := range map[string]host.Flow{"up": h.Up, "down": h.Down} {
		r.gauge("host_link_limit_bytes_per_second", "Its limit, given or found; 0 for none.", float64(flow.Limit), "direction", direction)
	}
	for _, standing := range api.Standings {
		r.gauge("host_standing", "1 for the standing that its keeper last told it.", oneIf(standing == h.Standing), "standing", string(standing))
	}
	if !h.PingedAt.IsZero() {
		r.gauge("host_last_ping_timestamp_seconds", "When a keeper last called.", float64(h.PingedAt.Unix()))
	}
}
