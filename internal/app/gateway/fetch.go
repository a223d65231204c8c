package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/client"
)

// immutable is the caching of a file: a content ID never names other bytes.
const immutable = "public, max-age=31536000, immutable"

func (g *Gateway) fetch(w http.ResponseWriter, r *http.Request) {
	cid, err := client.ParseContentID(r.PathValue("cid"))
	if err != nil {
		g.fail(w, r, err)
		return
	}
	w.Header().Set("Vary", "Accept")
	contentType, refusal := contentTypeFor(r)
	if refusal != 0 {
		refuse(w, refusal, client.Usage, "this gateway serves only a file's own bytes: ask for no format, or for "+rawType)
		return
	}
	etag := `"` + cid.String() + `"`
	if contentType == rawType { // A cache must not take one type for the other.
		etag = `"` + cid.String() + `.raw"`
	}
	d := &download{w: w, contentType: contentType, etag: etag, caching: immutable}
	if !d.answerIfUnchanged(r) {
		g.inTurn(w, r, func() error {
			file, err := g.find(r, cid)
			if err == nil {
				g.sendRange(d, r, file)
			}
			return err
		})
	}
}

// inTurn runs serve as one of the downloads, and answers with its error, if any.
func (g *Gateway) inTurn(w http.ResponseWriter, r *http.Request, serve func() error) {
	if r.ContentLength != 0 {
		w.Header().Set("Connection", "close") // Or the server would wait for the body before it answers, and hold the turn.
	}
	defer inTransfer(r)()
	if !g.enter(w, r, g.downloads, client.Unavailable) {
		return
	}
	defer func() { <-g.downloads }()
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
	ranges := r.Header.Get("Range")
	if unless := r.Header.Get("If-Range"); unless != "" && unless != d.etag {
		ranges = ""
	}
	d.part, d.size = partOf(ranges, file.Size()), file.Size()
	if d.part.status == http.StatusRequestedRangeNotSatisfiable {
		d.w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", file.Size()))
		refuse(d.w, d.part.status, client.Usage, fmt.Sprintf("the file has only %d bytes", file.Size()))
		return
	}
	g.send(d, r, file)
}

func (g *Gateway) send(d *download, r *http.Request, file File) {
	var err error
	if r.Method != http.MethodHead {
		err = file.CopyRange(r.Context(), d, d.part.from, d.part.to)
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

// hasTag reports whether a list of entity tags has the given one, weak or strong.
func hasTag(list, etag string) bool {
	for tag := range strings.SplitSeq(list, ",") {
		if strings.TrimPrefix(strings.TrimSpace(tag), "W/") == etag {
			return true
		}
	}
	return false
}

// download is a response that commits to success only with its first byte.
type download struct {
	w           http.ResponseWriter
	contentType string
	etag        string
	caching     string
	part        part
	size        int64
	begun       bool
}

// answerIfUnchanged answers, and reports true, if the caller has the file already.
func (d *download) answerIfUnchanged(r *http.Request) bool {
	if !hasTag(r.Header.Get("If-None-Match"), d.etag) {
		return false
	}
	d.w.Header().Set("ETag", d.etag)
	d.w.Header().Set("Cache-Control", d.caching)
	d.w.WriteHeader(http.StatusNotModified)
	return true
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
	h.Set("Content-Length", strconv.FormatInt(d.part.to-d.part.from, 10))
	h.Set("Accept-Ranges", "bytes")
	h.Set("ETag", d.etag)
	h.Set("Cache-Control", d.caching)
	// With its buffering on, nginx reads nothing for as long as a slow reader takes over a gigabyte.
	h.Set("X-Accel-Buffering", "no")
	if d.part.status == http.StatusPartialContent {
		h.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", d.part.from, d.part.to-1, d.size))
	}
	d.w.WriteHeader(d.part.status)
}

func (d *download) Write(p []byte) (int, error) {
	d.begin()
	return d.w.Write(p)
}
