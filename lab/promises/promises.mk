# make check-promises   real processes under faults, held against each promise; lab/promises/README.md has the ARGS

.PHONY: check-promises

PROMISES_OUT ?= bin/promises-$(COMMIT)

check-promises: build $(VENV)/requirements-test.txt
	$(VENV)/bin/python lab/promises/check_all.py bin $(PROMISES_OUT) $(ARGS)
