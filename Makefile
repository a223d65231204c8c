# Needs only Go and make. The programs are static: there is no cgo.
export CGO_ENABLED = 0

.PHONY: build dist demo test clients promises check upgrade can-upgrade sim fuzz race race-packages race-etcd race-keeper race-s3 lint tidy-s3 bug-lists clean

# s3/ is a module of its own, so that hosts and keepers do not link its dependencies.
build:
	go build -trimpath -o bin/ ./cmd/...
	go build -C s3 -trimpath -o ../bin/ ./cmd/...

# The same commit and Go release give the same bytes.
PLATFORMS = linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64
dist:
	rm -rf dist
	for p in $(PLATFORMS); do \
		export GOOS=$${p%-*} GOARCH=$${p#*-}; \
		go build -trimpath -ldflags='-s -w' -o dist/holdfast-$$p$$(go env GOEXE) ./cmd/holdfast || exit; \
		go build -C s3 -trimpath -ldflags='-s -w' -o ../dist/holdfast-s3-$$p$$(go env GOEXE) ./cmd/holdfast-s3 || exit; \
	done
	for arch in $(patsubst linux-%,%,$(filter linux-%,$(PLATFORMS))); do \
		if command -v dpkg-deb >/dev/null; then deploy/debian/build dist $$arch || exit; else echo "no .deb for $$arch: that needs dpkg-deb"; fi; \
	done
	cd dist && $$(command -v sha256sum || echo shasum -a 256) holdfast-* > SHA256SUMS

demo: build
	bin/drill demo

# Some tests build and run the programs, which go's test cache cannot see. Those
# mostly wait, so one more package runs at a time than there are cores.
# The keeper's swarms give way to the other tests, so their time includes that wait.
CORES = $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
test: build
	go test -count=1 -timeout 20m -p $$(($(CORES) + 1)) ./...
	go test -C s3 -trimpath -count=1 ./...
	bin/drill promises --short --seed 1

# Chains' own tools against holdfast-s3. It builds two of them, and needs aws, rclone, restic, wget and curl.
clients: build
	go build -C s3/clients -trimpath -o ../../bin/clients/ tool
	go test -C s3/clients -trimpath -count=1 .

# Every usual fault of hosts, liars and clients, with three keepers and then with one,
# on a swarm that two cores can carry. Each of the two seeds takes under three minutes.
promises: build
	bin/drill promises --hosts 32 --k 4 --n 12 --seeds 3-4 --parallel $$(($(CORES) < 4 ? 1 : 2))

# Every node as its own process, judged from outside against docs/guarantees.md.
# It needs Linux and root, and a run takes two cores. See check/README.md.
FIRST_SEED = $(shell date +%s)
AT_ONCE = 2
check: build
	@for need in python3:python3 b3sum:b3sum curl:curl nft:nftables ip:iproute2 tc:iproute2 unshare:util-linux; do \
		command -v $${need%:*} >/dev/null || missing="$$missing $${need#*:}"; \
	done; test -z "$$missing" || { echo "the check needs: apt-get install$$missing"; exit 1; }
	check/all bin/holdfast $(FIRST_SEED) $(AT_ONCE)

# The check's upgrade of a loaded network of the last release. It takes two cores for five minutes. A failed run keeps its folder.
LAST_RELEASE = ba470c3f
upgrade: build can-upgrade
	work=$$(mktemp -d) && mkdir $$work/old && git archive $(LAST_RELEASE) | tar -xC $$work/old && \
		go build -C $$work/old -trimpath ./cmd/holdfast && \
		check/run bin/holdfast --scenario upgrade --old $$work/old/holdfast --seed 1 --dir $$work/run && rm -rf $$work

can-upgrade:
	@git cat-file -e $(LAST_RELEASE) || { echo "it needs $(LAST_RELEASE) in git's history"; exit 1; }
	@unshare --net --mount --pid --fork --mount-proc true || { echo "it needs Linux, root and namespaces"; exit 1; }

# The real nodes in a simulator, on every core. See docs/testing.md.
SEEDS = 1-100
sim:
	@go run ./cmd/drill sim --seeds $(SEEDS) $(SIMFLAGS)

# make test runs only the seeds of the fuzz tests. This runs each for a time, or for a count such as 2000x.
# Go fails an input that takes ten seconds, so the cores must be free. Inputs are not minimised, since that stalls on the large ones.
# go test -fuzz would instrument etcd and the standard library too, and link once for each fuzz test.
# FuzzNodes takes seconds for each input, which is only a seed, so it gets fresh seeds and no fuzzer.
FUZZTIME = 10s
FUZZ = $(CURDIR)/bin/fuzz
FUZZED = $(sort $(dir $(shell grep -rl --include='*_test.go' '^func Fuzz' client cmd internal | grep -v /keeper/tests/)))
fuzz:
	go test -c -gcflags='$(LIBRARY)/...=-d=libfuzzer' -gcflags='github.com/fxamacker/cbor/...=-d=libfuzzer' -ldflags=-w -o $(FUZZ)/ $(FUZZED:%=./%)
	@for package in $(FUZZED); do \
		program=$(FUZZ)/$$(basename $$package).test && names=$$($$program -test.list '^Fuzz') || exit; \
		for name in $$names; do \
			output=$$(cd $$package && $$program -test.run '^$$' -test.fuzz "^$$name\$$" -test.fuzztime $(FUZZTIME) \
				-test.fuzzminimizetime 1x -test.fuzzcachedir $$program.corpus 2>&1) || { echo "$$output"; exit 1; }; \
			echo "$$package $$name: $$(echo "$$output" | grep execs | tail -n 1)"; \
		done; \
	done
	go test -count=1 ./internal/keeper/tests/keepers -run FuzzNodes -fresh-seeds 3

# The race detector needs a C compiler. It is of no use on the packages whose
# tests are about other processes. Left to itself, it maps its records afresh for
# each buffer over 64 KiB, and the page faults stall a swarm's test for seconds.
# `make race RACE=./internal/client/upload` runs one package.
RACE = $$(go list ./... | grep -v -e /e2e -e /cmd/ -e /drill -e /keeper/tests/ -e /keeper/catalog)
RACE_ENV = CGO_ENABLED=1 GORACE='clear_shadow_mmap_threshold=67108864 halt_on_error=1'
# The standard library's arithmetic for handshakes and signatures starts no goroutine, and is costly to instrument.
RACE_EXEMPT = -gcflags='crypto/internal/fips140/edwards25519/...=-race=false' -gcflags='crypto/internal/fips140/mlkem=-race=false'
RACE_TEST = $(RACE_ENV) go test -race $(RACE_EXEMPT) -overlay $(CURDIR)/bin/race/overlay.json -tags raceoverlay -timeout 30m -count=1
ifeq ($(origin RACE),file)
race: race-packages race-etcd race-keeper race-s3
else
race: race-packages
endif

race-packages: bin/race/overlay.json
	$(RACE_TEST) $(RACE)

# These run real etcd on the real clock, so they fail on starved cores.
race-etcd: bin/race/overlay.json
	$(RACE_TEST) ./internal/keeper/catalog/...
	$(RACE_TEST) ./internal/keeper/tests/realtime

# The tests start their own program as the front, so a race shows by halting it.
race-s3: bin/race/overlay.json
	cd s3 && $(RACE_TEST) ./...

# The keeper's other swarms, four tests to a process: the detector slows down with the number of goroutines
# in its process. Those of package long take minutes, so they start first, each in a process of its own.
RACE_KEEPER = $(CURDIR)/bin/race/keeper
race-keeper: bin/race/overlay.json
	rm -rf $(RACE_KEEPER)
	$(RACE_TEST) -c -ldflags=-w -o $(RACE_KEEPER)/ $$(go list ./internal/keeper/tests/... | grep -v '/realtime$$')
	cd $(RACE_KEEPER) && add() { ./$$1.test -test.list . > list && xargs -n $$2 < list | sed "s/ /|/g; s/.*/$$1 ^(&)$$/" >> jobs; } && \
		add long 1 && for program in *.test; do test $$program = long.test || add $${program%.test} 4 || exit; done
	$(RACE_ENV) GOMAXPROCS=4 xargs -n 2 -P $$((($(CORES) + 1) / 2)) < $(RACE_KEEPER)/jobs \
		sh -c 'cd internal/keeper/tests/$$0 && $(RACE_KEEPER)/$$0.test -test.paniconexit0 -test.timeout 30m -test.run "$$1"'

# On fake time, Go 1.26 lets two threads fire timers under one race detector context, which
# crashes now and then (golang/go#78156). This gives such timers their own thread's context.
.PHONY: bin/race/overlay.json
bin/race/overlay.json:
	@mkdir -p $(@D)
	@source=$$(go env GOROOT)/src/runtime/time.go; \
	sed -e '/var tsLocal \*timers/{n;s/bubble == nil/& || t.ts == nil/;}' \
		-e '/throw("unexpected racectx")/{n;n;s/bubble == nil/& || ts == nil/;}' "$$source" > $(@D)/time.go.txt && \
	printf '{"Replace": {"%s": "%s"}}\n' "$$source" "$(CURDIR)/$(@D)/time.go.txt" > $@

# go mod tidy disregards s3/go.work, so it gets a copy of s3/go.mod that names the library.
LIBRARY = github.com/ferrowood/holdfast
TIDY_S3 = tidy=$$(mktemp -d) && trap 'rm -r $$tidy' EXIT && cp s3/go.mod s3/go.sum $$tidy && \
	go mod edit -require $(LIBRARY)@v0.0.0 -replace $(LIBRARY)=../ $$tidy/go.mod && \
	GOWORK=off go mod tidy -C s3 -modfile $$tidy/go.mod && \
	go mod edit -droprequire $(LIBRARY) -dropreplace $(LIBRARY) $$tidy/go.mod
tidy-s3:
	$(TIDY_S3) && cp $$tidy/go.mod $$tidy/go.sum s3

# The Python tools are Debian's packages of the same names.
lint:
	@files=$$(gofmt -l .) || exit; test -z "$$files" || { echo "run gofmt -w on:" $$files; exit 1; }
	GOOS=darwin go vet ./...
	GOOS=windows go vet ./...
	staticcheck=$$(go tool -n staticcheck) && for module in . s3 s3/clients; do \
		(cd $$module && { test $$module = s3 || go mod tidy -diff; } && go vet ./... && "$$staticcheck" ./...) || exit; \
	done
	$(TIDY_S3) && diff s3/go.mod $$tidy/go.mod && diff s3/go.sum $$tidy/go.sum
	pyflakes3 check check/run
	pycodestyle --max-line-length=160 check/features
	cd check && mypy --cache-dir=/dev/null features

# Writes the README's known issues and the index of journal/bugs from the entries there.
bug-lists:
	go test ./internal/drill/knownbug -run TestTheListsOfBugsAreUpToDate -update

clean:
	rm -rf bin dist
