// Package dashboard shows people whether the history is safe.
//
// Pages are made here, from what keepers report, and all that they need is in
// the binary. Their one script fetches the page again every two seconds. Hosts
// choose their own regions, so every string goes through html/template, and the
// content policy would stop one that got past it. Anyone may visit, so no page
// shows a volunteer's address, or searches by one.
package dashboard

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

//go:embed pages static
var files embed.FS

// Prefix is where all but the first page lie. That one is at the root.
const Prefix = "/dashboard/"

// pageTimeout is how long a page waits for the keepers.
const pageTimeout = 5 * time.Second

const contentPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

// New returns the handler of "/", and of everything under [Prefix].
func New(swarm Swarm) http.Handler {
	d := &dashboard{swarm: swarm}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", serve("overview", d.overview))
	mux.Handle("GET "+Prefix+"hosts", serve("hosts", d.hosts))
	mux.Handle("GET "+Prefix+"hosts/{id}", serve("host", d.host))
	mux.Handle("GET "+Prefix+"files/{cid}", serve("file", d.file))
	mux.Handle("GET "+Prefix+"{$}", http.RedirectHandler("/", http.StatusFound))
	mux.Handle("GET "+Prefix+"static/{name}", http.StripPrefix(Prefix, http.FileServerFS(files)))
	mux.HandleFunc("GET "+Prefix+"find", find)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", contentPolicy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		mux.ServeHTTP(w, r)
	})
}

type dashboard struct{ swarm Swarm }

// serve shows what load returns on the named page, or else why it failed.
func serve[Page any](name string, load func(*http.Request) (Page, error)) http.HandlerFunc {
	page, errorPage := parse(name), parse("error")
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), pageTimeout)
		defer cancel()
		if data, err := load(r.WithContext(ctx)); err != nil {
			status, v := explain(err)
			render(w, status, errorPage, v)
		} else {
			render(w, http.StatusOK, page, data)
		}
	}
}

func parse(name string) *template.Template {
	return template.Must(template.New("frame.html").Funcs(formats).ParseFS(files, "pages/frame.html", "pages/"+name+".html"))
}

func render(w http.ResponseWriter, status int, page *template.Template, data any) {
	var html bytes.Buffer
	if err := page.Execute(&html, data); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	_, _ = html.WriteTo(w) // If the caller has gone, there is nobody to tell.
}

func explain(err error) (status int, v verdict) {
	if errors.Is(err, api.ErrCatalogLost) {
		return http.StatusServiceUnavailable, verdict{unknown, "Not known", sentence(err.Error())}
	}
	switch rpc.CodeOf(err) {
	case rpc.NotFound:
		return http.StatusNotFound, verdict{unknown, "Not found", sentence(err.Error())}
	case rpc.Usage:
		return http.StatusBadRequest, verdict{unknown, "That is not an ID", sentence(err.Error())}
	}
	return http.StatusServiceUnavailable, verdict{danger, "No keeper can say",
		"Stores and repairs wait until most of the members are running and can reach each other. Check that they are, " +
			"and that this gateway can reach them. " + sentence(err.Error())}
}
