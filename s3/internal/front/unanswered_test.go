package front

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/gofiber/fiber/v3"
)

func newTable(t *testing.T) unanswered {
	table := openUnanswered(filepath.Join(t.TempDir(), "attempts"), slog.Default())
	t.Cleanup(func() { table.file().Close() })
	return table
}

// B3260
func TestAPutThatIsAnsweredDoesNotTakeTheDateOfAnUnansweredOne(t *testing.T) {
	table, now := newTable(t), time.Now()
	sameBucket := func(i int) [sha256.Size]byte { return [sha256.Size]byte{31: byte(i)} }
	table.add(sameBucket(1), now)
	for i := 2; i < 100; i++ {
		table.add(sameBucket(i), now.Add(time.Second))
		table.remove(sameBucket(i))
	}
	if date, ok := table.since(sameBucket(1)); !ok || date.Unix() != now.Unix() {
		t.Error("the first PUT's retry will be dated anew")
	}
	for i := 2; i <= bucketRows+1; i++ {
		table.add(sameBucket(i), now.Add(time.Second))
	}
	for i := 1; i <= bucketRows+1; i++ {
		if _, ok := table.since(sameBucket(i)); ok != (i > 1) {
			t.Errorf("the oldest PUT should make way, but of number %d the table says %v", i, ok)
		}
	}
}

// B3260. A PUT is noted before it has a turn, and so before versitygw checks its signature.
func TestOnlyAPutThatIsRightlySignedIsNoted(t *testing.T) {
	keys, app := Credentials{"HFACCESS", "secret"}, fiber.New()
	table, noted := newTable(t), false
	app.Use(newAttempts(keys, table).note, func(c fiber.Ctx) error {
		put, _ := unmarkedPut(c.RequestCtx())
		_, noted = table.since(put)
		return c.SendStatus(http.StatusServiceUnavailable)
	})
	for i, secret := range []string{"", "wrong", keys.SecretKey} {
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }) // One keeps the key that it has derived.
		for _, presigned := range []bool{false, true} {
			req := httptest.NewRequest(http.MethodPut, fmt.Sprintf("http://localhost/b/a%%20%d?X-Amz-Expires=60", i), strings.NewReader("body"))
			req.Header.Set("Content-MD5", "hBotaJrYa9FhFEdFPCLG/A==")
			signing := aws.Credentials{AccessKeyID: keys.AccessKey, SecretAccessKey: secret}
			var err error
			if secret != "" && presigned {
				var url string
				url, _, err = signer.PresignHTTP(t.Context(), signing, req, unsignedPayload, "s3", "eu-west-1", time.Now())
				_, req.URL.RawQuery, _ = strings.Cut(url, "?")
			} else if secret != "" {
				req.URL.RawQuery = ""
				req.Header.Set(payloadHash, unsignedPayload)
				err = signer.SignHTTP(t.Context(), signing, req, unsignedPayload, "s3", "eu-west-1", time.Now())
			}
			if req.RequestURI = ""; err == nil {
				_, err = app.Test(req, fiber.TestConfig{Timeout: time.Minute})
			}
			if err != nil || noted != (secret == keys.SecretKey) {
				t.Errorf("with the secret %q, presigned: %v, it was noted: %v (%v)", secret, presigned, noted, err)
			}
		}
	}
}
