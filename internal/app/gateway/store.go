package gateway

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
)

func (g *Gateway) store(w http.ResponseWriter, r *http.Request) {
	if !g.authorize(w, r) {
		return
	}
	if status, reason := notAFile(r); status != 0 {
		refuse(w, status, client.Usage, reason+", so nothing was stored: send the whole file as the body, as `curl -X POST -T FILE` does")
		return
	}
	if r.ContentLength > client.MaxFileSize {
		g.fail(w, r, client.ErrTooLarge)
		return
	}
	term, err := termOf(r)
	if err != nil {
		g.fail(w, r, err)
		return
	}
	defer inTransfer(r)()
	if !g.enter(w, r, &g.uploads, client.Busy) {
		return
	}
	defer func() { <-g.uploads.taken }()

	body := &upload{body: r.Body, size: r.ContentLength, conn: http.NewResponseController(w), idle: g.config.Idle}
	var acked client.Copy
	var ends time.Time
	cid, size, err := g.swarm.Put(r.Context(), body, &acked, client.WithTerm(term), client.WithEnds(&ends))
	switch {
	case body.err != nil:
		refuse(w, http.StatusBadRequest, client.Usage, "the body broke off, so nothing was stored: "+body.err.Error())
	case errors.Is(err, client.ErrSecret):
		refusal{Code: client.CodeOf(err), Error: err.Error(), Cause: "secret"}.send(w, http.StatusUnprocessableEntity)
	case err != nil:
		g.fail(w, r, err)
	default:
		w.Header().Set("Location", "/ipfs/"+cid.String())
		reply(w, http.StatusOK, struct {
			CID  client.ContentID `json:"cid"`
			Size int64            `json:"size"`
			Term client.Term      `json:"term,omitempty"`
			Ends time.Time        `json:"ends,omitzero"`
			client.Copy
		}{cid, size, term, ends, acked})
	}
}

// termOf returns the term that a store asks for by ?keep=7d, or zero.
func termOf(r *http.Request) (client.Term, error) {
	if texts, given := r.URL.Query()["keep"]; given {
		return client.ParseTerm(strings.Join(texts, ","))
	}
	return 0, nil
}

// notAFile says why a request's body is not the whole of a file and nothing else, or returns zero.
func notAFile(r *http.Request) (status int, reason string) {
	switch encoding := r.Header.Get("Content-Encoding"); {
	case r.ContentLength == 0 && r.Header.Get("Content-Length") == "":
		return http.StatusLengthRequired, "the body has neither a length nor chunks"
	case r.Header.Get("Content-Range") != "":
		return http.StatusBadRequest, "the body is only a part"
	case strings.HasPrefix(strings.ToLower(r.Header.Get("Content-Type")), "multipart/"):
		return http.StatusUnsupportedMediaType, "the body is a form"
	case encoding != "" && !strings.EqualFold(encoding, "identity"):
		return http.StatusUnsupportedMediaType, "the body is encoded"
	}
	return 0, ""
}

// authorize reports whether r may store, and answers it if not.
func (g *Gateway) authorize(w http.ResponseWriter, r *http.Request) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	switch {
	case g.config.Open && r.Header.Get("Origin")+r.Header.Get("Sec-Fetch-Site") != "":
		// Even from our own origin: no page of ours stores, and any page can point its name at this address.
		refuse(w, http.StatusForbidden, client.Denied, "an open gateway stores nothing for a web page")
	case g.config.Open:
		return true
	case g.config.Token == "":
		refuse(w, http.StatusForbidden, client.Denied, "this gateway only reads: it was started without a token")
	case strings.EqualFold(scheme, "Bearer") && sameSecret(token, g.config.Token):
		return true
	default:
		w.Header().Set("WWW-Authenticate", `Bearer realm="holdfast"`)
		refuse(w, http.StatusUnauthorized, client.Denied, "storing takes the gateway's token: send it as 'Authorization: Bearer TOKEN'")
	}
	return false
}

// sameSecret takes a time that tells nothing of either, not even the length.
func sameSecret(a, b string) bool {
	x, y := sha256.Sum256([]byte(a)), sha256.Sum256([]byte(b))
	return subtle.ConstantTimeCompare(x[:], y[:]) == 1
}

// upload is a request's body, which must keep moving or give up its turn.
type upload struct {
	body io.Reader
	size int64 // as announced, or -1
	conn *http.ResponseController
	idle time.Duration
	err  error // the sender's fault, and not the swarm's
}

func (u *upload) Read(p []byte) (int, error) {
	_ = u.conn.SetReadDeadline(time.Now().Add(u.idle)) // Only a test's recorder lacks deadlines.
	n, err := u.body.Read(p)
	if err == io.EOF {
		// Left in place, the deadline would cancel the request while it is being stored.
		_ = u.conn.SetReadDeadline(time.Time{})
	} else if err != nil {
		u.err = err
	}
	return n, err
}
