package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/conditional"
)

// immutable is the caching of a file: a content ID never names other bytes.
const immutable = "public, max-age=31536000, immutable"

// probeCID has its content, which is no bytes, within it. IPFS's clients ask for it before they will use a gateway.
const probeCID = "bafkqaaa"

type emptyFile struct{}

func (emptyFile) Size() int64                                              { return 0 }
func (emptyFile) CopyRange(context.Context, io.Writer, int64, int64) error { return nil }

func (g *Gateway) fetch(w http.ResponseWriter, r *http.Request) {
	isProbe := r.PathValue("cid") == probeCID
	cid, err := client.ParseContentID(r.PathValue("cid"))
	if err != nil && !isProbe {
		g.fail(w, r, err)
		return
	}
	w.Header().Set("Vary", "Accept")
	contentType, refusal := contentTypeFor(r)
	if refusal != 0 {
		refuse(w, refusal, client.Usage, "this gateway serves only a file's own bytes: ask for no format, or for "+rawType)
		return
	}
	d := newDownload(w, r, contentType, immutable, conditional.Validators{ETag: cid.String()})
	if isProbe {
		d.current.ETag = probeCID
	}
	if contentType == rawType { // A cache must not take one type for the other.
		d.current.ETag += ".raw"
	}
	if isProbe {
		if !d.answerByPreconditions() {
			g.sendRange(d, r, emptyFile{})
		}
		return
	}
	// A caller that has the tag has the file, whatever the swarm says. "*" asks whether there is one.
	if !strings.Contains(d.asked.IfNoneMatch, "*") && d.asked.IfMatch == "" && d.answerByPreconditions() {
		return
	}
	g.inTurn(w, r, func() error {
		file, err := g.find(r, cid)
		if err == nil && !d.answerByPreconditions() {
			g.sendRange(d, r, file)
		}
		return err
	})
}

// inTurn runs serve as one of the downloads, and answers with its error, if any.
func (g *Gateway) inTurn(w http.ResponseWriter, r *http.Request, serve func() error) {
	if r.ContentLength != 0 {
		w.Header().Set("Connection", "close") // Or the server would wait for the body before it answers, and hold the turn.
	}
	defer inTransfer(r)()
	if !g.enter(w, r, &g.downloads, client.Unavailable) {
		return
	}
	defer func() { <-g.downloads.taken }()
	if err := serve(); err != nil {
		g.fail(w, r, err)
	}
}

func (g *Gateway) find(r *http.Request, cid client.ContentID) (File, error) {
	swarm := g.swarm
	if c, ok := swarm.(*cache); ok && r.Method == http.MethodHead {
		swarm = c.Swarm // HEAD says that the file can be read now, and a cached size does not show that.
	}
	return swarm.Find(r.Context(), cid)
}

// sendRange answers with what a request asks for of a file.
func (g *Gateway) sendRange(d *download, r *http.Request, file File) {
	d.part = d.asked.Part(d.current, file.Size())
	if d.part.Status == http.StatusRequestedRangeNotSatisfiable {
		d.w.Header().Set("Content-Range", d.part.ContentRange())
		refuse(d.w, d.part.Status, client.Usage, fmt.Sprintf("the file has only %d bytes", file.Size()))
		return
	}
	g.send(d, r, file)
}

func (g *Gateway) send(d *download, r *http.Request, file File) {
	var err error
	if r.Method != http.MethodHead {
		err = file.CopyRange(r.Context(), d, d.part.From, d.part.To)
	}
	switch {
	case err == nil:
		d.begin()
		_ = http.NewResponseController(d.w).Flush() // The last bytes are part of the transfer too. If they fail, the length shows it.
	case !d.begun:
		g.fail(d.w, r, err)
	default:
		g.breakOff(r, err)
	}
}

// breakOff ends a reply that has begun by breaking its connection. It does not return.
func (g *Gateway) breakOff(r *http.Request, err error) {
	if r.Context().Err() == nil {
		g.config.Log.Warn("read broke off", "path", r.URL.Path, "err", err)
	}
	panic(http.ErrAbortHandler)
}

// download is a response that commits to success only with its first byte.
type download struct {
	w           http.ResponseWriter
	contentType string
	caching     string
	asked       conditional.Request
	current     conditional.Validators
	part        conditional.Part
	begun       bool
}

func newDownload(w http.ResponseWriter, r *http.Request, contentType, caching string, current conditional.Validators) *download {
	asked := conditional.Of(r.Header.Values)
	asked.IfModifiedSince = "" // A 304 must be sure, but a file's date is its writer's word, and two versions can share a second.
	return &download{w: w, contentType: contentType, caching: caching, asked: asked, current: current}
}

// answerByPreconditions answers, and reports true, if the caller has the file already or wants only another.
func (d *download) answerByPreconditions() bool {
	status := d.asked.CheckRead(d.current)
	switch status {
	case http.StatusNotModified:
		d.setValidators()
		d.w.WriteHeader(status)
	case http.StatusPreconditionFailed:
		refuse(d.w, status, client.Usage, "this is not the file that If-Match or If-Unmodified-Since asks for: fetch it again from its start")
	}
	return status != 0
}

func (d *download) setValidators() {
	h := d.w.Header()
	h.Set("Cache-Control", d.caching)
	h.Set("ETag", `"`+d.current.ETag+`"`)
	if !d.current.Modified.IsZero() {
		h.Set("Last-Modified", d.current.Modified.UTC().Format(http.TimeFormat))
	}
}

func (d *download) begin() {
	if d.begun {
		return
	}
	d.begun = true
	h := d.w.Header()
	// Anyone's bytes are served from this origin, so no browser may run them.
	h.Set("Content-Type", d.contentType)
	if d.contentType == rawType {
		h.Set("Content-Disposition", "attachment")
	}
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Content-Length", strconv.FormatInt(d.part.To-d.part.From, 10))
	h.Set("Accept-Ranges", "bytes")
	d.setValidators()
	// With its buffering on, nginx reads nothing for as long as a slow reader takes over a gigabyte.
	h.Set("X-Accel-Buffering", "no")
	if d.part.Status == http.StatusPartialContent {
		h.Set("Content-Range", d.part.ContentRange())
	}
	d.w.WriteHeader(d.part.Status)
}

func (d *download) Write(p []byte) (int, error) {
	d.begin()
	return d.w.Write(p)
}
