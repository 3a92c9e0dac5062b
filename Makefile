# make build   bin/sealedsum and bin/sealedsumd, static
# make test    linters, then every test under the race detector
# make demo    a few rounds on a local cluster, with a node killed in one
# python/python.mk has the targets for the Python package and its examples.
# make simulate SEEDS=100000   a long run of the seeded simulation

GO          ?= go
VERSION     ?= $(shell git describe --tags --always --dirty 2>/dev/null || echo development)
STATICCHECK := v0.8.2
TOOLS       := $(CURDIR)/bin/tools

.PHONY: build demo test lint test-go simulate clean

build:
	CGO_ENABLED=0 $(GO) build -trimpath -ldflags '-X main.version=$(VERSION)' -o bin/ ./cmd/...

demo: build
	@CGO_ENABLED=0 $(GO) run -trimpath ./examples/demo bin/sealedsum

test: lint test-go test-python

lint: $(TOOLS)/staticcheck-$(STATICCHECK)/staticcheck
	@unformatted=$$($$($(GO) env GOROOT)/bin/gofmt -l $$($(GO) list -f '{{.Dir}}' ./...)); \
		test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	$(GO) vet ./...
	$< ./...

# The race detector needs a C compiler. Without one, the tests run without it.
RACE ?= $(if $(filter 1,$(shell $(GO) env CGO_ENABLED)),-race)

test-go:
	$(GO) test $(RACE) -trimpath -timeout 30m ./...

SEEDS      ?= 10000
FIRST_SEED ?= 1
PROCESSES  ?= $(shell getconf _NPROCESSORS_ONLN)

simulate:
	$(GO) test ./internal/simulation -run TestCampaign -v -timeout 0 -first $(FIRST_SEED) -seeds $(SEEDS) -processes $(PROCESSES)

$(TOOLS)/staticcheck-$(STATICCHECK)/staticcheck:
	GOBIN=$(@D) $(GO) install honnef.co/go/tools/cmd/staticcheck@$(STATICCHECK)

include python/python.mk

clean:
	rm -rf bin
