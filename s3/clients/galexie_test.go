package clients

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stellar/go-stellar-sdk/support/datastore"
)

// Galexie needs a running Stellar node, so these steps call the package that it writes with, and that Stellar's RPC server reads with.

const ledgerNumber = 53312000

var (
	schema     = datastore.DataStoreSchema{LedgersPerFile: 1, FilesPerPartition: 64000}
	ledgerKey  = schema.GetObjectKeyFromSequenceNumber(ledgerNumber)
	ledgerMeta = datastore.MetaData{StartLedger: ledgerNumber, EndLedger: ledgerNumber}
)

func openLake(t *testing.T, n *network, prefix string) (_ datastore.DataStore, _ datastore.DataStoreConfig, ledger []byte) {
	config := datastore.DataStoreConfig{
		Type: "S3", Schema: schema, NetworkPassphrase: "test", Compression: "zstd",
		Params: map[string]string{"endpoint_url": n.url, "region": "us-east-1", "destination_bucket_path": "history/" + prefix},
	}
	lake, err := datastore.NewDataStore(t.Context(), config)
	check(t, err)
	t.Cleanup(func() { check(t, lake.Close()) })
	ledger, err = os.ReadFile(filepath.Join(n.data, ledgerFile))
	check(t, err)
	return lake, config, ledger
}

func writeLedger(t *testing.T, n *network, prefix string) {
	lake, config, ledger := openLake(t, n, prefix)
	_, _, err := datastore.PublishConfig(t.Context(), lake, config)
	check(t, err)
	for i, body := range [][]byte{ledger, []byte("a second exporter's ledger")} {
		written, err := lake.PutFileIfNotExists(t.Context(), ledgerKey, bytes.NewReader(body), ledgerMeta.ToMap())
		check(t, err)
		if written != (i == 0) {
			t.Errorf("write %d: written is %v", i+1, written)
		}
	}
}

func readLedger(t *testing.T, n *network, prefix string) {
	lake, _, ledger := openLake(t, n, prefix)
	latest, err := datastore.FindLatestLedgerSequence(t.Context(), lake)
	check(t, err)
	if latest != ledgerNumber {
		t.Errorf("the latest ledger is %d", latest)
	}
	body, _, err := lake.GetFile(t.Context(), ledgerKey)
	check(t, err)
	defer body.Close()
	got, err := io.ReadAll(body)
	check(t, err)
	if !bytes.Equal(got, ledger) {
		t.Errorf("read %d bytes that are not the ledger", len(got))
	}
}
