package front

import (
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
)

// A request has its bucket at the start of its path, or before a domain in its host name: a virtual-host request.
// Nothing in it says which. One that is misread lists as empty, so a sync deletes files, and writes to another bucket.
// So a front serves the second kind under the domains that it was told, and refuses any other request that could be one.

// Domains are a front's own host names, in lower case. It is a [flag.Value].
type Domains []string

var domainPattern = regexp.MustCompile(`^([a-z0-9_-]+\.)*[a-z0-9_-]+$`)

func (d *Domains) String() string { return strings.Join(*d, " ") }

// Set adds a domain.
func (d *Domains) Set(name string) error {
	if name = strings.ToLower(strings.TrimSuffix(name, ".")); !domainPattern.MatchString(name) || isAddress(name) {
		return errors.New("give a host name such as s3.example.org, with no scheme or port")
	}
	*d = append(*d, name)
	return nil
}

// split returns what a host name has before the longest domain that it ends in, and whether there is one.
func (d Domains) split(host string) (bucket string, isKnown bool) {
	for before, after := range cutsOf(host) {
		if slices.Contains(d, strings.ToLower(after)) {
			return before, true
		}
	}
	return "", false
}

// cutsOf yields each way to read a host name as a bucket and a domain, beginning with no bucket.
func cutsOf(host string) iter.Seq2[string, string] {
	return func(yield func(bucket, domain string) bool) {
		more := yield("", host)
		for i := 1; more && i < len(host); i++ {
			more = host[i] != '.' || yield(host[:i], host[i+1:])
		}
	}
}

// hostName drops the port and a last dot.
func hostName(authority string) string {
	if host, _, err := net.SplitHostPort(authority); err == nil {
		authority = host
	}
	return strings.TrimSuffix(strings.Trim(authority, "[]"), ".")
}

func isAddress(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}

// signedPath is where versitygw looks for the path that a request was signed with.
const signedPath utils.ContextKey = "original-uri-path"

// moveBucketToPath makes a path-style request of a virtual-host one. versitygw's own way comes too late for [routeOf],
// takes one domain, and finds that in the middle of a host name too.
func (d Domains) moveBucketToPath(c fiber.Ctx) error {
	authority, uri := string(c.Request().Header.Host()), c.Request().URI()
	if !strings.EqualFold(authority, string(uri.Host())) { // The signature covers only one of them.
		return refuse(c, invalidRequest("the request's URL and its Host header name different hosts"))
	}
	bucket, _ := d.split(hostName(authority))
	if bucket == "" {
		return c.Next()
	}
	path := string(uri.PathOriginal())
	signed, err := url.PathUnescape(path)
	if err != nil {
		return refuse(c, s3err.GetAPIError(s3err.ErrInvalidURI))
	}
	signedPath.Set(c, signed)
	if path == "/" {
		path = ""
	}
	c.Path("/" + url.PathEscape(strings.ToLower(bucket)) + path)
	uri.SetHost(authority[len(bucket)+1:]) // for the Location of a completed upload
	return c.Next()
}

// refuseMisread lets a request pass only if nothing suggests that it is meant for another bucket than the one in its path.
func (f *front) refuseMisread(c fiber.Ctx) error {
	sign, err := f.signOfOtherBucket(c)
	if err != nil {
		return refuse(c, f.s3Error(err).(s3err.APIError))
	} else if sign != "" {
		return refuse(c, notImplemented("this request, which may have its bucket in the host name: "+sign+
			". Set the client to path-style requests, or start holdfast-s3 with --domain and the host name of its endpoint"))
	}
	return c.Next()
}

func (f *front) signOfOtherBucket(c fiber.Ctx) (string, error) {
	host := hostName(string(c.Request().Header.Host()))
	bucket, isKnown := f.domains.split(host)
	if bucket != strings.ToLower(bucket) { // It has been read in lower case, but labels may have capitals.
		labels, err := f.labels.now(f)
		if slices.Contains(labels, bucket) {
			return fmt.Sprintf("a host name cannot tell %s from %s", bucket, strings.ToLower(bucket)), nil
		}
		return "", err
	} else if bucket != "" {
		return "", nil
	} else if sign := signInShape(c); sign != "" {
		return sign, nil
	}
	hosts := forwardedHosts(c)
	if !isKnown {
		hosts = append(hosts, host)
	}
	for _, host := range hosts {
		if bucket, isKnown := f.domains.split(host); bucket != "" {
			return "a proxy has replaced the Host header, which was " + host, nil
		} else if !isKnown && !isAddress(host) && strings.Contains(host, ".") {
			return "this front has not been told whether " + host + " is its own name", nil
		}
	}
	return "", nil
}

const (
	listBucketsParams names = "x-id max-buckets continuation-token prefix bucket-region X-Amz-*"
	objectOperations  names = "GetObject PutObject CopyObject DeleteObject"
)

// signInShape tells of a request whose path is a step too short for its operation, whatever its host name.
func signInShape(c fiber.Ctx) string {
	query := c.Request().URI().QueryArgs()
	if operation := string(query.Peek("x-id")); objectOperations.has(operation) && strings.HasSuffix(routeOf(c), " bucket") {
		return "it is a " + operation + " with no key"
	} else if strings.Trim(string(c.Request().URI().Path()), "/") != "" || c.Method() == http.MethodOptions {
		return ""
	} else if c.Method() != http.MethodGet {
		return "it is a " + c.Method() + " with no bucket in its path"
	}
	for param, value := range query.All() {
		if !listBucketsParams.has(string(param)) || string(param) == "prefix" && slices.Contains(value, '/') {
			return fmt.Sprintf("it has no bucket in its path, and a list of buckets takes no %s=%s", param, value)
		}
	}
	return ""
}

var forwardedHost = regexp.MustCompile(`(?i)\bhost="?([^";, ]+)`)

// forwardedHosts returns the host names that proxies say a request was sent to.
func forwardedHosts(c fiber.Ctx) (hosts []string) {
	for host := range strings.FieldsFuncSeq(c.Get("X-Forwarded-Host"), func(r rune) bool { return r == ',' || r == ' ' }) {
		hosts = append(hosts, hostName(host))
	}
	for _, match := range forwardedHost.FindAllStringSubmatch(c.Get("Forwarded"), -1) {
		hosts = append(hosts, hostName(match[1]))
	}
	return hosts
}

// labelList asks the keepers for the operator's labels, one call at a time. Requests that wait together share a call.
type labelList struct {
	mu     sync.Mutex
	asked  time.Time
	labels []string
	err    error
}

// now returns every label that existed when it was called. After a lost catalog, it returns those that have been found.
func (l *labelList) now(f *front) ([]string, error) {
	called := time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.asked.After(called) {
		var found []client.NameInfo
		l.asked, l.labels = time.Now(), nil
		found, l.err = f.client.Names(f.life)
		for _, name := range found {
			l.labels, l.err = append(l.labels, name.Label), nil
		}
	}
	return l.labels, l.err
}
