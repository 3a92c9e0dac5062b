# make build   bin/sealedsum, bin/sealedsumd and bin/sealedsum-lab, static
# make test    linters, then every test; with 4 cores or more, under the race detector
# make demo    a few rounds on a local cluster, with a node killed in one
# python/python.mk has the targets for the Python package and its examples.
# make simulate SEEDS=100000   a long run of the seeded simulation

GO          ?= go
VERSION     ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo development)
CORES       := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
STATICCHECK := v0.8.2
TOOLS       := $(CURDIR)/bin/tools

.PHONY: build demo test lint test-go simulate clean

build:
	CGO_ENABLED=0 $(GO) build -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/ ./cmd/... ./lab/cmd/...

demo: build
	@CGO_ENABLED=0 $(GO) run -trimpath ./examples/demo bin/sealedsum

test: lint test-go test-python

lint: $(TOOLS)/staticcheck-$(STATICCHECK)/staticcheck
	@unformatted=$$($$($(GO) env GOROOT)/bin/gofmt -l $$($(GO) list -f '{{.Dir}}' ./... ./lab/...)); \
		test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	$(GO) vet ./... ./lab/...
	$< ./... ./lab/...
	for os in windows darwin; do GOOS=$$os $(GO) build -trimpath ./client ./cmd/sealedsum || exit 1; done

# Many tests run whole clusters, which starve each other if too many run at once.
# So each package gets four cores. The race detector needs a C compiler, and on
# fewer cores than that it is slow: ask for it there with RACE=-race.
PACKAGES ?= $(shell echo $$(( $(CORES) < 8 ? 1 : $(CORES) / 4 )))
RACE     ?= $(shell [ $(CORES) -ge 4 ] && [ "$$($(GO) env CGO_ENABLED)" = 1 ] && echo -race)

test-go:
	$(GO) build $(RACE) -trimpath ./... ./lab/...
	$(GO) test $(RACE) -trimpath -p $(PACKAGES) -timeout 2h ./... ./lab/...

SEEDS      ?= 10000
FIRST_SEED ?= 1
PROCESSES  ?= $(CORES)

simulate:
	$(GO) test ./lab/simulation -run TestCampaign -v -timeout 0 -first $(FIRST_SEED) -seeds $(SEEDS) -processes $(PROCESSES)

$(TOOLS)/staticcheck-$(STATICCHECK)/staticcheck:
	GOBIN=$(@D) $(GO) install honnef.co/go/tools/cmd/staticcheck@$(STATICCHECK)

include python/python.mk

clean:
	rm -rf bin
