package front

import (
	"context"
	"net/http"
	"net/mail"
	"strings"

	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/conditional"
)

// ofCopySource begins the headers of the conditions on a copy's source.
const ofCopySource = "X-Amz-Copy-Source-"

var errConditionFailed = s3err.GetAPIError(s3err.ErrPreconditionFailed)

// conditions are read from the headers, as versitygw drops lists of tags, weak tags and If-Range. They share no memory with the request.
type conditions struct{ conditional.Request }

func conditionsOf(request context.Context, prefix string) conditions {
	return conditions{conditional.Of(func(name string) (lines []string) {
		for _, value := range httpOf(request).Request.Header.PeekAll(prefix + name) {
			line := string(value)
			if strings.HasSuffix(name, "-Since") {
				line = standardDate(line)
			}
			lines = append(lines, line)
		}
		return lines
	})}
}

// standardDate returns a date in HTTP's form, or nothing if it is malformed. Some SDKs send the looser form of mail.
func standardDate(date string) string {
	t, err := http.ParseTime(date)
	if err != nil {
		if t, err = mail.ParseDate(date); err != nil {
			return ""
		}
	}
	return httpDate(t)
}

// checkWrite is a [client.Change]'s condition.
func (c conditions) checkWrite(current *client.Object) error {
	var validators *conditional.Validators
	if current != nil {
		validators = new(validatorsOf(current))
	} else if c.IfMatch != "" {
		return s3err.GetAPIError(s3err.ErrNoSuchKey) // as at Amazon, where RFC 9110 has 412
	}
	if !c.AllowsWrite(validators) {
		return errConditionFailed
	}
	return nil
}

func validatorsOf(o *client.Object) conditional.Validators {
	return conditional.Validators{ETag: o.ETag(), UnchangedSince: o.UnchangedSince}
}

func (c conditions) checkRead(o *client.Object) error {
	switch c.CheckRead(validatorsOf(o)) {
	case http.StatusPreconditionFailed:
		return errConditionFailed
	case http.StatusNotModified:
		return s3err.GetAPIError(s3err.ErrNotModified)
	}
	return nil
}

// checkSource checks the source of a copy.
func (c conditions) checkSource(o *client.Object) error {
	if c.checkRead(o) != nil {
		return errConditionFailed
	} else if since, err := http.ParseTime(c.IfModifiedSince); err == nil && c.IfNoneMatch == "" && o.Written().Unix() <= since.Unix() {
		return errConditionFailed // Here it is a change that lets the request go on, so that must be certain.
	}
	return nil
}

// part returns what of an object a read gets. S3's clients expect 416 for a range of an empty one.
func (c conditions) part(o *client.Object) conditional.Part {
	size := o.Content.Size()
	if _, _, _, err := backend.ParseObjectRange(size, c.Range); size == 0 && c.IfRange == "" && err != nil {
		return conditional.Part{Status: http.StatusRequestedRangeNotSatisfiable}
	}
	return c.Part(conditional.Validators{ETag: o.ETag()}, size)
}
