export CGO_ENABLED ?= 0

.PHONY: build dist image demo test test-browser test-clients fuzz lint generate bench-peers bench-failover \
	ledger-seeds stream-seeds ledger-mutations trials scenarios known-bugs robustness robustness-mutations

build:
	go build -trimpath -o bin/ ./cmd/...

VERSION ?= $(shell git describe --tags --always --dirty)
RELEASE_LDFLAGS = -s -X github.com/streamjury/streamjury/internal/cli.releaseVersion=$(VERSION)
DIST_NAME = streamjury-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)

# GOOS and GOARCH select another platform.
dist:
	rm -rf dist/$(DIST_NAME)
	go build -trimpath -ldflags="$(RELEASE_LDFLAGS)" -o dist/$(DIST_NAME)/bin/ ./cmd/...
	cp -R $(wildcard README.md LICENSE CHANGELOG.md CONTRIBUTING.md) deploy docs journal proto scenarios dist/$(DIST_NAME)/
	tar -C dist -czf dist/$(DIST_NAME).tar.gz $(DIST_NAME)
	@echo dist/$(DIST_NAME).tar.gz

IMAGE ?= localhost/streamjury:latest
# buildah needs no container engine. docker and podman take the same arguments.
IMAGE_BUILDER ?= buildah
CA_CERTIFICATES ?= /etc/ssl/certs/ca-certificates.crt

# GOARCH selects another processor.
image:
	rm -rf dist/image
	mkdir -p $(addprefix dist/image/state/,ledger ledger-membership relay sponsor)
	GOOS=linux go build -trimpath -ldflags="$(RELEASE_LDFLAGS)" -o dist/image/ ./cmd/streamjury
	cp $(CA_CERTIFICATES) dist/image/ca-certificates.crt
	chmod -R a+rX dist/image
	$(IMAGE_BUILDER) build --platform linux/$(shell go env GOARCH) -f deploy/container/Containerfile -t $(IMAGE) dist/image

demo: build
	bin/streamjury-sim demo

# The race detector costs 6 to 11 times the CPU, so only packages that start a goroutine or open a socket run with it. The
# simulations start one for each independent seed, and the state only in its test of Capture. The detector needs cgo.
# Tests that open sockets or start daemons run on the protocol's real timeouts, so they run after the simulations, which
# fill every core, and only a few at once.
REAL_TIME_FLAGS ?= -p 3 -parallel 8
MODULE = github.com/streamjury/streamjury
SINGLE_GOROUTINE_PACKAGES = %/ledger/state %/ledgersim %/streamsim %/trials %/trials/world %/layout
GO_TEST = go test -timeout 30m
RACE_TEST = CGO_ENABLED=1 $(GO_TEST) -race
REAL_TIME_PACKAGES = $(filter-out $(SINGLE_GOROUTINE_PACKAGES),$(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | \
	grep -E '[[ ](net|net/http/httptest|os/exec|[^ ]*/(ledgertest|devnet|internal/stream/relay))[] ]' | cut -d ' ' -f 1))
CONCURRENT_PACKAGES = $(filter-out $(SINGLE_GOROUTINE_PACKAGES) $(REAL_TIME_PACKAGES),$(filter $(shell go list ./...), \
	$(shell grep -rlE --include='*.go' '^\s*go \w|\.Go\b|AfterFunc' . | sed -E 's|^\.(.*)/[^/]*$$|$(MODULE)\1|' | sort -u)))

test:
	@$(GO_TEST) $(filter-out $(CONCURRENT_PACKAGES) $(REAL_TIME_PACKAGES),$(shell go list ./...))
	@$(RACE_TEST) $(CONCURRENT_PACKAGES)
	@$(RACE_TEST) ./internal/ledger/state -run 'Capture|ParallelScans'
	@$(RACE_TEST) $(REAL_TIME_FLAGS) $(REAL_TIME_PACKAGES)

# Needs npm and Chromium; CHROMIUM may name the program.
test-browser:
	go test ./internal/stream/subscribercore -run WriteRandomVectors -vector-directory "$(CURDIR)/web/subscriber/build/vectors"
	cd web/subscriber && npm ci && npm run build && VECTOR_DIRECTORY=build/vectors npm test
	cd web/subscriber && npx tsc -p ../../internal/cli/dashboard
	go test -tags browser -count 1 -run Browser ./internal/cli/dashboard ./test/datapath

# Needs npm, curl and mosquitto-clients.
test-clients:
	cd test/gateway/clients && npm ci
	go test -count 1 ./test/gateway -run OtherClients -other-clients

# A count, because a run that ends by time can fail with "context deadline exceeded" and no failing input.
FUZZ_TIME ?= 2000x

# Runs each fuzz target for FUZZ_TIME, such as 1m. A failing input is saved in its package's testdata/fuzz.
fuzz:
	@grep -rEo --include='*_test.go' '^func Fuzz[A-Za-z0-9]*' . | sort | while IFS=': ' read -r file _ target; do \
		echo "$$target in $$file"; \
		go test "$${file%/*}" -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 1s || exit 1; \
	done

lint:
	golangci-lint run ./...

# Needs buf, protoc-gen-go, protoc-gen-go-vtproto and protoc-gen-connect-go; see CONTRIBUTING.md.
generate:
	buf generate

# Needs Linux. BENCH_FLAGS passes options; see bin/bench-peers --help.
bench-peers:
	go -C bench build -trimpath -o ../bin/ ./cmd/... tool
	@bin/bench-peers $(BENCH_FLAGS)

bench-failover:
	go -C bench build -trimpath -o ../bin/ ./cmd/bench-failover
	@bin/bench-failover $(BENCH_FLAGS)

# Takes about an hour of CPU time.
ledger-seeds: build
	bin/streamjury-sim ledger-seeds --count 10000

# A million histories of the stream protocol, and every planted bug. Takes about four hours of CPU time.
stream-seeds:
	go test ./internal/sim/streamsim -count 1 -timeout 8h -v -seeds 250000 -rare-bugs

# Plants each bug of mutation_test.go with a build overlay, and requires the simulation to catch it.
ledger-mutations:
	go test ./internal/sim/ledgersim -count 1 -timeout 60m -v -run PlantedBugs -mutations

# Full-scale statistical trials in virtual time; see docs/benchmarks.md. TRIALS_FLAGS passes options, such as --seed 7.
trials: build
	bin/streamjury-sim trials $(TRIALS_FLAGS)

# Real processes, one line for each scenario; see docs/simulator.md. SCENARIOS selects files.
scenarios: build
	@scenarios/run-all $(SCENARIOS)

# Runs the scripts of open bugs as expected failures. Needs root, iproute2, nftables, btrfs-progs, jq and python3. BUGS selects scripts.
known-bugs: build out/releases/77964582/streamjury
	cd web/subscriber && npm ci && npm run build
	@RELEASE_BINARY=$(CURDIR)/out/releases/77964582/streamjury test/reproductions/run $(BUGS)

# Real processes under faults; see docs/robustness.md. ROBUSTNESS_FLAGS passes options, such as --seed 7 --faults 400.
robustness: build $(foreach commit,07b094b a889453 befb9ec 77964582,out/releases/$(commit)/streamjury)
	go run ./test/robustness/clockoverlay out/clock
	go build -trimpath -overlay out/clock/overlay.json -o out/clock/ ./cmd/streamjury
	go run ./test/robustness --clock-binary out/clock/streamjury $(ROBUSTNESS_FLAGS)

out/releases/%/streamjury:
	source=$$(mktemp -d) && git archive $* | tar -x -C $$source && \
		go -C $$source build -trimpath -buildvcs=false -o $(CURDIR)/$@ ./cmd/streamjury && rm -r $$source

# Plants each bug of mutation_test.go with a build overlay, and requires the history checker to catch it.
robustness-mutations:
	go test ./test/robustness -count 1 -timeout 30m -parallel 3 -v -run PlantedBugs -mutations
