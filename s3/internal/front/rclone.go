package front

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/valyala/fasthttp"

	"github.com/ferrowood/holdfast/client"
)

// rclone compares a file and an object in the same way whether it is to move the one or restore the other:
//
//	the dates   the MD5s    a restore               a move, before it deletes the file
//	match                   does nothing            does nothing
//	differ      match       sets the file's date    copies the object onto itself, or in the class GLACIER sends the file
//	differ      unknown     downloads               sends the file
//
// So an object that must not stand for a store gets a date that no file has. See journal/bugs/b5360-an-old-rclone-restores-a-lost-object-over-its-last-copy.md.

func isRclone(h *fasthttp.RequestHeader) bool {
	return bytes.HasPrefix(h.UserAgent(), []byte("rclone/"))
}

// longAgo dates an object that has no mtime, since a move with --update deletes any file that is older. A download takes its date from the GET.
var longAgo = time.Date(1980, 1, 2, 0, 0, 0, 0, time.UTC)

// rcloneView is what decides how an object is shown to rclone.
type rcloneView struct {
	isOld             bool // before 1.68: it may download over the last copy. Later ones may pass GLACIER on to a copy at another provider
	isLost, isDoubted bool // see [front.lostPiece]
	isOutOfPlace      bool
}

func shownToRclone(o client.Object, v rcloneView) (_ client.Object, class types.StorageClass) {
	term, ends := o.Content.Term()
	endsSoon := term.IsTemporary() && time.Until(ends) < term.Duration()/2 // No store is acknowledged with less.
	if !v.isDoubted && !v.isOutOfPlace && !endsSoon {
		return o, ""
	}
	shown, fallback := unmatchable(o), longAgo
	if v.isLost || v.isOld && (v.isDoubted || !v.isOutOfPlace) {
		class = types.StorageClassGlacier
	}
	isRenewedByACopy := !v.isDoubted && !v.isOutOfPlace
	if sum, known := md5Of(o); known && (isRenewedByACopy || v.isOld && class != "") {
		shown.Meta["md5chksum"], fallback = sum, o.Modified // A restore will give this date to a file that it leaves alone.
	}
	shown.Meta["mtime"] = dateOfNoFile(o, fallback)
	return shown, class
}

// md5Of returns that of all of an object's bytes, as rclone writes it.
func md5Of(o client.Object) (sum string, known bool) {
	if o.Parts == 0 {
		return base64.StdEncoding.EncodeToString(o.MD5[:]), true
	}
	sum, known = o.Meta["md5chksum"]
	return sum, known
}

// dateOfNoFile returns a date a little before an object's own, and another each time. With none, rclone would
// go by Last-Modified, which a restore gives to the file, and a move of that file would store nothing.
func dateOfNoFile(o client.Object, fallback time.Time) string {
	date, err := strconv.ParseFloat(o.Meta["mtime"], 64)
	if err != nil {
		date = float64(fallback.Unix())
	}
	return fmt.Sprintf("%.6f", date-3-57*rand.Float64()) // FAT's dates have steps of two seconds.
}
