package front

import (
	"cmp"
	"net/url"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/auth"
	"github.com/versity/versitygw/s3api/utils"
)

const amzDateFormat = "20060102T150405Z"

// haveSigned reports whether a request's signature is right. It grants nothing: versitygw checks again, but only once the request has a turn.
func (keys Credentials) haveSigned(c fiber.Ctx) bool {
	isPresigned := utils.IsPresignedURLAuth(c)
	given, err := utils.ParseAuthorization(c.Get("Authorization"))
	date, _ := time.Parse(amzDateFormat, cmp.Or(c.Get("X-Amz-Date"), c.Get("Date")))
	if isPresigned {
		given, date, err = utils.ParsePresignedURIParts(c, "")
	}
	if err != nil || given.Access != keys.AccessKey {
		return false
	}
	path, _ := url.PathUnescape(string(c.Request().URI().PathOriginal())) // versitygw has yet to do so.
	signedPath.Set(c, path)
	defer signedPath.Delete(c)
	key, _, err := auth.ResolveDerivedKey(nil, auth.Account{Access: keys.AccessKey, Secret: keys.SecretKey}, given.Access, "", date.Format("20060102"), given.Region, "s3")
	if err == nil && isPresigned {
		err = utils.CheckPresignedSignature(c, given, key)
	} else if err == nil {
		_, err = utils.CheckValidSignature(c, given, key, c.Get(payloadHash), date, int64(max(c.Request().Header.ContentLength(), 0)))
	}
	return err == nil
}
