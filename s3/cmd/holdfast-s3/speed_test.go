package main

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// These benchmarks give the figures in docs/performance.md. Run them with -benchtime 1x. They need Linux, and for
// some rows aws, rclone and minio. Whatever they write is read back and compared.

var (
	roundTrip = flag.Duration("round-trip", 0, "between the swarm's machines and the front, whose links then have 100 Mbit/s")
	largeMiB  = flag.Int64("large", 1024, "MiB in a large upload")

	network *netns.Network
)

const smallSize = 1000

// enterNetworkForBenchmarks gives them a network of their own, which can delay packets and leads nowhere.
func enterNetworkForBenchmarks() {
	if flag.Parse(); flag.Lookup("test.bench").Value.String() == "" {
		return
	}
	var err error
	if network, err = netns.Enter(); err != nil {
		panic(err)
	}
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 64
}

func BenchmarkS3(b *testing.B) {
	s := startDefaultSwarm(b)
	servers := []struct {
		name string
		server
	}{{"front", startFront(b, s.Config)}}
	if _, err := exec.LookPath("minio"); err == nil && *roundTrip == 0 {
		servers = append(servers, servers[0])
		servers[1].name, servers[1].server = "minio", startMinIO(b)
	}
	b.Run("lone/plain", func(b *testing.B) {
		c, err := client.Open(s.Config)
		check(b, err)
		defer c.Close()
		timeLone(b, func(int) {
			_, err := c.Put(b.Context(), strings.NewReader(random(smallSize)), smallSize)
			check(b, err)
		})
	})
	b.Run("large/put", func(b *testing.B) {
		timeLarge(b, func(file *os.File) { run(b, s.Command(b.Context(), "put", file.Name())) })
	})
	for _, f := range servers {
		f.want(b, 200, "PUT /bench", "")
		b.Run("lone/"+f.name, f.benchLone)
		b.Run("writers/"+f.name, f.benchWriters)
		b.Run("large/"+f.name+"-sdk", f.benchLarge(f.uploadBySDK))
		b.Run("large/"+f.name+"-aws", f.benchLarge(f.uploadBy("aws", "--endpoint-url", f.url, "s3", "cp", "--quiet", "FILE", "s3://bench/large")))
		b.Run("large/"+f.name+"-rclone", f.benchLarge(f.uploadBy("rclone", "copyto", "FILE", "server:bench/large")))
	}
}

func startDefaultSwarm(b *testing.B) *swarm.Swarm {
	const link = 100 * unit.Mbit
	s := startSwarmWith(b, swarm.Options{Hosts: 36, Keepers: 3})
	if *roundTrip > 0 {
		links := []netns.Link{{Addr: swarm.OperatorIP(0), Up: link, Down: link}}
		for _, h := range s.Hosts() {
			links = append(links, netns.Link{Addr: h.IP(), Up: link, Down: link})
		}
		check(b, network.Cap(links, *roundTrip))
		check(b, network.Delay(*roundTrip))
		check(b, network.SpeakAs(swarm.OperatorIP(0)))
	}
	return s
}

// startMinIO starts one process that keeps one copy.
func startMinIO(b *testing.B) server {
	const addr = "127.0.0.1:19000"
	f, dir := server{url: "http://" + addr, keys: aws.Credentials{AccessKeyID: "bench", SecretAccessKey: "bench-secret"}}, b.TempDir()
	cmd := exec.CommandContext(b.Context(), "minio", "server", "--quiet", "--address", addr, dir)
	cmd.Env = []string{"HOME=" + b.TempDir(), "MINIO_ROOT_USER=" + f.keys.AccessKeyID, "MINIO_ROOT_PASSWORD=" + f.keys.SecretAccessKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	check(b, cmd.Start())
	b.Cleanup(func() { cmd.Wait() })
	for began := time.Now(); f.do("GET /", "").status != 200; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			b.Fatal("MinIO did not start")
		}
	}
	return f
}

// timeLone makes one write after another, after a few that open the connections.
func timeLone(b *testing.B, write func(i int)) {
	const warmUp, timed = 5, 100
	var took []time.Duration
	for i := range warmUp + timed {
		began := time.Now()
		if write(i); i >= warmUp {
			took = append(took, time.Since(began))
		}
	}
	slices.Sort(took)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took[timed/2].Seconds()*1000, "median-ms")
	b.ReportMetric(took[timed-1].Seconds()*1000, "slowest-ms")
}

// written is what has been put, by path.
type written struct{ sync.Map }

func (w *written) put(b *testing.B, f server, path string) {
	data := random(smallSize)
	w.Store(path, data)
	f.want(b, 200, "PUT "+path, data)
}

func (w *written) readBack(b *testing.B, f server) {
	var reads sync.WaitGroup
	turns := make(chan struct{}, 32)
	for path, data := range w.Range {
		turns <- struct{}{}
		reads.Go(func() {
			defer func() { <-turns }()
			if got := f.want(b, 200, fmt.Sprint("GET ", path), ""); got.body != data {
				b.Errorf("%s has other bytes", path)
			}
		})
	}
	reads.Wait()
}

func (f server) benchLone(b *testing.B) {
	var w written
	timeLone(b, func(i int) { w.put(b, f, fmt.Sprint("/bench/lone/", i)) })
	w.readBack(b, f)
}

func (f server) benchWriters(b *testing.B) {
	const writers, each = 32, 100
	var w written
	var puts sync.WaitGroup
	began := time.Now()
	for range writers {
		puts.Go(func() {
			for range each {
				w.put(b, f, "/bench/"+rand.Text())
			}
		})
	}
	puts.Wait()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(writers*each/time.Since(began).Seconds(), "PUTs/s")
	w.readBack(b, f)
}

// timeLarge times the upload of a new file, and returns the file's SHA-256.
func timeLarge(b *testing.B, upload func(*os.File)) []byte {
	file, err := os.Create(filepath.Join(b.TempDir(), "large"))
	check(b, err)
	defer file.Close()
	sum, size := sha256.New(), *largeMiB<<20
	_, err = io.CopyN(io.MultiWriter(file, sum), rand.Reader, size)
	check(b, err)
	check(b, file.Sync())
	began := time.Now()
	upload(file)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(size)/1e6/time.Since(began).Seconds(), "MB/s")
	return sum.Sum(nil)
}

func run(b *testing.B, cmd *exec.Cmd) {
	if out, err := cmd.CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
}

// An uploader writes a file to the key "large".
type uploader func(*testing.B, *os.File)

func (f server) benchLarge(upload uploader) func(*testing.B) {
	return func(b *testing.B) {
		want := timeLarge(b, func(file *os.File) { upload(b, file) })
		began := time.Now()
		if got := f.sumOf(b, "bench", "large"); !bytes.Equal(got, want) {
			b.Error("the object has other bytes")
		}
		b.ReportMetric(float64(*largeMiB<<20)/1e6/time.Since(began).Seconds(), "GET-MB/s")
	}
}

// uploadBy runs a client with its default settings, and none of this machine's user.
func (f server) uploadBy(program string, args ...string) uploader {
	return func(b *testing.B, file *os.File) {
		if _, err := exec.LookPath(program); err != nil {
			b.Skip(err)
		}
		cmd := exec.CommandContext(b.Context(), program, args...)
		cmd.Args[slices.Index(cmd.Args, "FILE")] = file.Name()
		cmd.Env = []string{
			"PATH=" + os.Getenv("PATH"), "HOME=" + b.TempDir(), "AWS_EC2_METADATA_DISABLED=true", "AWS_DEFAULT_REGION=us-east-1",
			"AWS_ACCESS_KEY_ID=" + f.keys.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + f.keys.SecretAccessKey,
			"RCLONE_CONFIG_SERVER_TYPE=s3", "RCLONE_CONFIG_SERVER_PROVIDER=Other", "RCLONE_CONFIG_SERVER_ENV_AUTH=true", "RCLONE_CONFIG_SERVER_ENDPOINT=" + f.url,
		}
		run(b, cmd)
	}
}

// uploadBySDK sends large parts, and hashes them side by side, so that it is the server that sets the pace.
func (f server) uploadBySDK(b *testing.B, file *os.File) {
	const part, atOnce = 64 << 20, 8
	sdk, bucket, key, size := f.sdk(), new("bench"), new("large"), *largeMiB<<20
	begun, err := sdk.CreateMultipartUpload(b.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	check(b, err)
	parts := make([]types.CompletedPart, (size+part-1)/part)
	var sends errgroup.Group
	sends.SetLimit(atOnce)
	for i := range parts {
		sends.Go(func() error {
			from, number := int64(i)*part, new(int32(i+1))
			body := io.NewSectionReader(file, from, min(part, size-from))
			sent, err := sdk.UploadPart(b.Context(), &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: begun.UploadId, PartNumber: number, Body: body})
			if err == nil {
				parts[i] = types.CompletedPart{PartNumber: number, ETag: sent.ETag}
			}
			return err
		})
	}
	check(b, sends.Wait())
	_, err = sdk.CompleteMultipartUpload(b.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: begun.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	check(b, err)
}
