# make release         dist/release: executables, wheels, images, bills of materials and checksums, from the last commit
# make release-check   builds it all again from an empty cache, and compares the checksums

RELEASE_VENV := $(TOOLS)/release-venv
RELEASE      := GOWORK=off $(GO) run -C deploy/release . -python $(RELEASE_VENV)/bin/python

.PHONY: release release-check

# A wheel records the version of the tool that built it, so that version is pinned.
$(RELEASE_VENV)/requirements.txt: deploy/release/requirements.txt
	$(PYTHON) -m venv $(RELEASE_VENV)
	$(RELEASE_VENV)/bin/python -m pip --quiet --disable-pip-version-check install -r $<
	cp $< $@

release: $(RELEASE_VENV)/requirements.txt
	rm -rf dist/release && mkdir -p dist
	$(RELEASE) -out $(CURDIR)/dist/release

release-check: release
	again=$$(mktemp -d) && trap 'rm -rf "$$again"' EXIT && \
		GOCACHE=$$again/cache $(RELEASE) -out $$again/release && \
		diff dist/release/SHA256SUMS $$again/release/SHA256SUMS
	@echo "Both builds gave the same $$(wc -l < dist/release/SHA256SUMS) files."
