# make check-promises   real processes under faults, held against each promise; lab/promises/README.md has the ARGS

.PHONY: check-promises

PROMISES_OUT ?= bin/promises-$(COMMIT)

check-promises: build python-frameworks
	CGO_ENABLED=0 $(GO) build -trimpath -o bin/etcd go.etcd.io/etcd/server/v3
	$(VENV)/bin/python lab/promises/check_all.py bin $(PROMISES_OUT) $(ARGS)
