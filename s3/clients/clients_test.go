// Package clients tests holdfast-s3 and the gateway with the programs that chains use, on real history.
//
// It is a module of its own, so that neither program depends on geth or Stellar's SDK. Those two modules also supply
// the history: two era1 files of Ethereum's Sepolia network, an archive of Stellar's Futurenet, and one Stellar ledger.
// Run it with "make clients".
package clients

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// A client writes under $PREFIX of the bucket "history", and reads that back.
type client struct {
	name        string
	write, read func(*testing.T, *network, string)
}

var clients = []client{
	{"geth",
		script(`aws s3 sync "$DATA/era" s3://history/$PREFIX/`),
		script(`geth download-era --sepolia --datadir node --epoch 21 --server $AWS_ENDPOINT_URL/history/$PREFIX/
			cmp "$(find node -name 'sepolia-00021-*.era1')" "$DATA"/era/sepolia-00021-*.era1`)},
	{"stellar-archivist",
		script(`stellar-archivist --s3endpoint $AWS_ENDPOINT_URL --last 100 mirror "file://$DATA/stellar" s3://history/$PREFIX`),
		script(`stellar-archivist --s3endpoint $AWS_ENDPOINT_URL --last 100 scan --verify s3://history/$PREFIX 2>&1 | tee by-s3
			stellar-archivist --last 100 scan --verify $AWS_ENDPOINT_URL/history/$PREFIX 2>&1 | tee by-http
			grep 'Verified 192 ledger headers' by-s3
			grep 'Verified 192 ledger headers' by-http`)},
	{"galexie", writeLedger, readLedger},
	{"rclone",
		script(`rclone copy "$DATA" front:history/$PREFIX/data
			rclone rcat front:history/$PREFIX/unfinished < "$DATA/snapshot"
			rclone moveto front:history/$PREFIX/unfinished "front:history/$PREFIX/a +é"`),
		script(`rclone check --download "$DATA" front:history/$PREFIX/data
			rclone cat "front:history/$PREFIX/a +é" | cmp - "$DATA/snapshot"
			test "$(rclone lsf --files-only front:history/$PREFIX)" = "a +é"`)},
	{"aws-cli",
		script(`tar c -C "$DATA" . | aws s3 cp - s3://history/$PREFIX/snapshot.tar`),
		script(`aws s3 ls --no-sign-request s3://history/$PREFIX/ | grep snapshot.tar
			curl -fsS -o whole $AWS_ENDPOINT_URL/history/$PREFIX/snapshot.tar
			mkdir restored
			tar xf whole -C restored
			diff -r restored "$DATA"
			aws s3 cp s3://history/$PREFIX/snapshot.tar in-ranges
			cmp in-ranges whole
			curl -fsS "$(aws s3 presign s3://history/$PREFIX/snapshot.tar)" | cmp - whole`)},
	{"restic",
		script(`export RESTIC_REPOSITORY=s3:$AWS_ENDPOINT_URL/history/$PREFIX
			restic init
			restic backup "$DATA"`),
		script(`export RESTIC_REPOSITORY=s3:$AWS_ENDPOINT_URL/history/$PREFIX
			restic check --read-data --no-lock
			restic restore latest --target restored --no-lock
			diff -r "restored$DATA" "$DATA"`)},
	{"wget",
		script(`holdfast put --name history/$PREFIX "$DATA/stellar"`),
		script(`name=$(holdfast ls --json | grep -o 'history~[^"]*')
			wget -nv -r -l inf -np -nH --cut-dirs 4 -R 'index.html*' -P restored "$GATEWAY/names/$name/$PREFIX/"
			diff -r restored "$DATA/stellar"`)},
}

func TestClientsOutliveMostOfAGroup(t *testing.T) {
	n := startNetwork(t)
	script(`aws configure set default.s3.signature_version s3v4 # An old aws-cli would presign with version 2.
		aws s3 mb s3://history`)(t, n, "")
	each := func(step string, do func(*testing.T, client)) {
		passed := t.Run(step, func(t *testing.T) {
			for _, c := range clients {
				t.Run(c.name, func(t *testing.T) {
					t.Parallel()
					do(t, c)
				})
			}
		})
		if !passed {
			t.FailNow()
		}
	}

	each("write", func(t *testing.T, c client) { c.write(t, n, "old/"+c.name) })
	n.killSpareSlots(t, filepath.Join(n.data, "era", lastEra))
	n.replaceFront(t)
	each("read", func(t *testing.T, c client) { c.read(t, n, "old/"+c.name) })
	each("write and read more", func(t *testing.T, c client) {
		c.write(t, n, "new/"+c.name)
		c.read(t, n, "new/"+c.name)
	})
	t.Run("mirror from a server that dies", func(t *testing.T) { testMirrorOutlivesItsServer(t, n) })
}

const (
	lastEra    = "sepolia-00021-b8814b14.era1"
	ledgerFile = "FCD285FF--53312000.xdr.zstd"
)

// gatherHistory returns a folder with era/, stellar/, the ledger, and a snapshot that is large enough to be uploaded in parts.
func gatherHistory(t *testing.T) string {
	dir := t.TempDir()
	geth, stellar := moduleDir(t, "github.com/ethereum/go-ethereum"), moduleDir(t, "github.com/stellar/go-stellar-sdk")
	check(t, os.CopyFS(filepath.Join(dir, "stellar"), os.DirFS(filepath.Join(stellar, "historyarchive/testdata/futurenet-2025-12-10-last-100"))))
	check(t, os.CopyFS(dir, os.DirFS(filepath.Join(stellar, "support/compressxdr/testdata"))))
	check(t, os.CopyFS(filepath.Join(dir, "era"), os.DirFS(filepath.Join(geth, "core/rawdb/eradb/testdata"))))
	check(t, os.RemoveAll(filepath.Join(dir, "era", "noreceipts")))

	era, err := os.ReadFile(filepath.Join(dir, "era", lastEra))
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "snapshot"), bytes.Repeat(era, 3), 0o644))
	return dir
}
