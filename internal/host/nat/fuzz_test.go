package nat

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
)

// FuzzDescribe reads whatever a device says of itself. It calls none of the
// addresses in that.
func FuzzDescribe(f *testing.F) {
	var reply atomic.Pointer[[]byte]
	device := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(*reply.Load()) }))
	defer device.Close()
	location, _ := url.Parse(device.URL)
	f.Add([]byte(description))
	f.Add([]byte(`<root><URLBase>:</URLBase></root>`))
	f.Fuzz(func(t *testing.T, text []byte) {
		reply.Store(&text)
		if root, err := describe(t.Context(), location); err == nil && !root.URLBase.IsAbs() {
			t.Errorf("its addresses are relative to %v", &root.URLBase)
		}
	})
}
