package clients

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// B5020. The brief term is only for the first copy, so that what rclone stores afterwards can be checked at leisure.
func TestRcloneStoresAgainWhatHasEnded(t *testing.T) {
	n := startNetworkWith(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: 20 * time.Second, Terms: "20s,7d"})
	n.replaceFront(t, "--keep", "snapshots=20s")
	script(`aws s3 mb s3://snapshots
		rclone copy "$DATA/era" front:snapshots/era
		rclone copyto "$DATA/`+ledgerFile+`" front:snapshots/latest`)(t, n, "")
	n.replaceFront(t, "--keep", "snapshots=7d")
	script(`until keys=$(rclone lsf -R front:snapshots) && test -z "$keys"; do sleep 1; done
		if rclone check "$DATA/era" front:snapshots/era; then exit 1; fi
		cp -r "$DATA/era" out
		rclone move out front:snapshots/era
		rclone check --download "$DATA/era" front:snapshots/era
		echo new > latest
		rclone copyto latest front:snapshots/latest
		rclone cat front:snapshots/latest | cmp - latest`)(t, n, "")
}
