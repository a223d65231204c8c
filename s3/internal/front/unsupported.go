package front

import (
	"net/http"
	"slices"
	"strings"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
)

// unsupportedHeaders are the starts of headers that it would be harmful to ignore:
// a secret would be published in the clear, say, or an append would overwrite.
var unsupportedHeaders = []string{
	"x-amz-server-side-encryption", "x-amz-copy-source-server-side-encryption",
	"x-amz-object-lock-", "x-amz-website-redirect-location", "x-amz-write-offset-bytes",
}

// writeParams are all that the query of a write may have. versitygw takes
// an operation that it does not know for a plain PUT or DELETE of the key.
var writeParams = []string{
	"uploads", "uploadId", "partNumber", "delete", "x-id", "x-amz-acl",
	"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature",
}

const payloadHash, unsignedPayload = "X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD"

// refuseUnsupported answers NotImplemented to a request that would otherwise be carried out only in part.
func refuseUnsupported(c fiber.Ctx) error {
	if feature := unsupportedFeature(c); feature != "" {
		c.Set("Content-Type", fiber.MIMEApplicationXML)
		return c.Status(http.StatusNotImplemented).Send(notImplemented(feature).XMLBody(utils.EnsureRequestIDs(c)))
	}
	return c.Next()
}

func unsupportedFeature(c fiber.Ctx) string {
	for key := range c.Request().Header.All() {
		header := strings.ToLower(string(key))
		if slices.ContainsFunc(unsupportedHeaders, func(start string) bool { return strings.HasPrefix(header, start) }) {
			return "the header " + header
		}
	}
	query := c.Request().URI().QueryArgs()
	isRead := c.Method() == http.MethodGet || c.Method() == http.MethodHead
	for key, value := range query.All() {
		param := string(key)
		allowed := slices.Contains(writeParams, param) || param == payloadHash && string(value) == unsignedPayload
		if isRead {
			allowed = param != "versionId" && param != "partNumber"
		}
		if !allowed {
			return "the parameter " + param
		}
	}
	switch {
	case c.Get("X-Amz-Tagging") != "":
		return "tags"
	case c.Method() == http.MethodPost && !query.Has("uploads") && !query.Has("uploadId") && !query.Has("delete"):
		return "uploads from a form"
	case !isRead && query.Has("X-Amz-Signature") && c.Get(payloadHash, unsignedPayload) != unsignedPayload:
		return payloadHash + " with a presigned URL" // versitygw would not check it.
	}
	return ""
}
