# Needs only Go and make. The programs are static: there is no cgo.
export CGO_ENABLED = 0

.PHONY: build dist demo test promises check sim fuzz race lint clean

build:
	go build -trimpath -o bin/ ./cmd/...

# The same commit and Go release give the same bytes.
PLATFORMS = linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64
dist:
	rm -rf dist
	for p in $(PLATFORMS); do \
		export GOOS=$${p%-*} GOARCH=$${p#*-}; \
		go build -trimpath -ldflags='-s -w' -o dist/holdfast-$$p$$(go env GOEXE) ./cmd/holdfast || exit; \
	done
	cd dist && $$(command -v sha256sum || echo shasum -a 256) holdfast-* > SHA256SUMS

demo: build
	bin/drill demo

# Some tests build and run the programs, which go's test cache cannot see. Those
# mostly wait, so one more package runs at a time than there are cores.
CORES = $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
test: build
	go test -count=1 -p $$(($(CORES) + 1)) ./...
	bin/drill promises --short --seed 1

# Every usual fault of hosts, liars and clients, with three keepers and then with one,
# on a swarm that two cores can carry. It takes a little over five minutes.
promises: build
	bin/drill promises --hosts 32 --k 4 --n 12 --seeds 3-4

# Every node as its own process, judged from outside against docs/promise-list.md.
# It needs Linux and root, and a run takes two cores. See check/README.md.
FIRST_SEED = $(shell date +%s)
AT_ONCE = 2
check: build
	@for need in python3:python3 b3sum:b3sum nft:nftables ip:iproute2 tc:iproute2 unshare:util-linux; do \
		command -v $${need%:*} >/dev/null || missing="$$missing $${need#*:}"; \
	done; test -z "$$missing" || { echo "the check needs: apt-get install$$missing"; exit 1; }
	check/all bin/holdfast $(FIRST_SEED) $(AT_ONCE)

# The real nodes in a simulator, on every core. See docs/simulator.md.
SEEDS = 1-100
sim:
	@go run ./cmd/drill sim --seeds $(SEEDS) $(SIMFLAGS)

# make test runs only the seeds of the fuzz tests. This runs each for a while.
# Inputs are not minimised, since that stalls on the large ones.
FUZZTIME = 10s
fuzz:
	go test -list '^Fuzz' ./... | awk '/^Fuzz/ { names[n++] = $$1 } /^ok/ { while (n) print $$2, names[--n] } /^FAIL/ { print "FAIL" }' | \
	while read package name; do \
		go test $$package -run '^$$' -fuzz "^$$name\$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 1x || exit; \
	done

# The race detector needs a C compiler. It is of no use on the packages whose
# tests are about other processes. Left to itself, it maps its records afresh for
# each buffer over 64 KiB, and the page faults stall a swarm's test for seconds.
# The catalog's tests and a few of the keeper's run real etcd, which fails on a starved machine,
# so each of the two comes after the rest.
RACE = $$(go list ./... | grep -v -e /e2e -e /cmd/ -e /drill -e '/keeper$$' -e /keeper/catalog)
RACE_TEST = CGO_ENABLED=1 GORACE=clear_shadow_mmap_threshold=67108864 go test -race -overlay $< -tags raceoverlay -timeout 30m
race: bin/race/overlay.json
	$(RACE_TEST) $(RACE)
ifeq ($(origin RACE),file)
	$(RACE_TEST) ./internal/keeper/catalog/...
	$(RACE_TEST) ./internal/keeper
endif

# On fake time, Go 1.26 lets two threads fire timers under one race detector context, which
# crashes now and then (golang/go#78156). This gives such timers their own thread's context.
.PHONY: bin/race/overlay.json
bin/race/overlay.json:
	@mkdir -p $(@D)
	@source=$$(go env GOROOT)/src/runtime/time.go; \
	sed -e '/var tsLocal \*timers/{n;s/bubble == nil/& || t.ts == nil/;}' \
		-e '/throw("unexpected racectx")/{n;n;s/bubble == nil/& || ts == nil/;}' "$$source" > $(@D)/time.go.txt && \
	printf '{"Replace": {"%s": "%s"}}\n' "$$source" "$(CURDIR)/$(@D)/time.go.txt" > $@

lint:
	@files=$$(gofmt -l .); test -z "$$files" || { echo "run gofmt -w on:" $$files; exit 1; }
	go mod tidy -diff
	go vet ./...
	GOOS=darwin go vet ./...
	GOOS=windows go vet ./...
	go tool staticcheck ./...

clean:
	rm -rf bin dist
