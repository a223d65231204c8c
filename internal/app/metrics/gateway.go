package metrics

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Gateway counts a gateway's transfers. Make one with [NewGateway].
type Gateway struct {
	requests, broken *prometheus.CounterVec
	running          *prometheus.GaugeVec
	seconds          *prometheus.HistogramVec
}

// NewGateway returns counts of zero.
func NewGateway() *Gateway {
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Name: "holdfast_gateway_" + name, Help: help}
	}
	route := []string{"route"}
	return &Gateway{
		requests: prometheus.NewCounterVec(prometheus.CounterOpts(opts("requests_total", "Requests answered, by status.")), []string{"route", "code"}),
		broken:   prometheus.NewCounterVec(prometheus.CounterOpts(opts("broken_total", "Replies broken off midway, from either end.")), route),
		running:  prometheus.NewGaugeVec(prometheus.GaugeOpts(opts("requests_running", "Requests under way.")), route),
		seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "holdfast_gateway_request_seconds", Help: "Time to the end of the reply.", Buckets: prometheus.ExponentialBuckets(0.01, 3, 11),
		}, route),
	}
}

// Count returns next, with its requests counted under the name of a route.
func (g *Gateway) Count(route string, next http.Handler) http.Handler {
	labels := prometheus.Labels{"route": route}
	next = promhttp.InstrumentHandlerCounter(g.requests.MustCurryWith(labels), next)
	next = promhttp.InstrumentHandlerDuration(g.seconds.MustCurryWith(labels), next)
	next = promhttp.InstrumentHandlerInFlight(g.running.With(labels), next)
	broken := g.broken.With(labels)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ended := false
		defer func() { broken.Add(oneIf(!ended)) }() // A handler breaks its reply by panicking.
		next.ServeHTTP(w, r)
		ended = true
	})
}

// Node returns the gateway as monitoring sees it.
func (g *Gateway) Node(ready func(context.Context) error) Node {
	return Node{"gateway", ready, []prometheus.Collector{g.requests, g.broken, g.running, g.seconds}}
}
