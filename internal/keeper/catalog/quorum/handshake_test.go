package quorum_test

import (
	"crypto/tls"
	"net/http"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
)

func TestEtcdKeepsNoChainOfCertificates(t *testing.T) {
	t.Parallel()
	c := quorumtest.Start(t, 1)
	newLedger(t, c).write(1)
	for _, length := range []int{1, 2} {
		shown := c.NewKeeper().TLSCertificate()
		shown.Certificate = slices.Repeat(shown.Certificate, length)
		transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{shown}}, DisableKeepAlives: true}
		reply, err := (&http.Client{Transport: transport}).Get("https://" + c.Configs[0].Members[0].PeerAddr + "/members")
		if err == nil {
			reply.Body.Close()
		}
		if (err == nil) != (length == 1) {
			t.Errorf("a keeper with %d certificates: %v", length, err)
		}
	}
}
