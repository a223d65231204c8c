// Package metrics shows a node to monitoring, over plain HTTP on an address of
// its own:
//
//	/metrics   figures, for Prometheus
//	/healthz   200 while the process answers at all
//	/readyz    200 while the node can do its job; else 503, and why not
//
// The roles know nothing of Prometheus. Each is read when it is scraped, so a
// node that nobody watches pays nothing.
package metrics

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// statusTimeout is how long a node has to say how it is.
const statusTimeout = 3 * time.Second

// Node is a running node of any role.
type Node struct {
	role       string
	ready      func(context.Context) error
	collectors []prometheus.Collector
}

// Handler answers the three paths.
func (n Node) Handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewBuildInfoCollector())
	registry.MustRegister(n.collectors...)
	registry.MustRegister(collect(func(ctx context.Context, r report) {
		r.gauge("ready", "Whether the node can do its job, as /readyz says.", oneIf(n.ready(ctx) == nil), "role", n.role)
	}))

	mux := http.NewServeMux()
	// A scrape is a few kilobytes: not worth a compressor's share of a host's memory.
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 4}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), statusTimeout)
		defer cancel()
		if err := n.ready(ctx); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	})
	return mux
}

// Serve answers on l until ctx ends, which is no error.
func (n Node) Serve(ctx context.Context, l net.Listener) error {
	server := &http.Server{Handler: n.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(l); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// collect is a collector that reads all its figures in one go.
type collect func(context.Context, report)

// Describe promises nothing, as a keeper without a quorum has less to say.
func (collect) Describe(chan<- *prometheus.Desc) {}

func (c collect) Collect(to chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	c(ctx, to)
}

// report takes figures. Their labels are given as name, value, name, value,
// and are never a peer's words.
type report chan<- prometheus.Metric

func (r report) gauge(name, help string, value float64, labels ...string) {
	r.add(prometheus.GaugeValue, name, help, value, labels)
}

func (r report) counter(name, help string, value float64, labels ...string) {
	r.add(prometheus.CounterValue, name, help, value, labels)
}

func (r report) add(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	r <- prometheus.MustNewConstMetric(prometheus.NewDesc("holdfast_"+name, help, nil, pairs), kind, value)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
