# make release         dist/release: executables, wheels, images, bills of materials and checksums, from the last commit
# make release SIGNING_KEY=FILE   also signs the checksums with that SSH key; release-sign does only that
# make release-check   builds it all again from an empty cache, and compares the checksums
# make release-fixtures   keeps this version's kits, data folders and vectors in testdata/releases, for later code to open

RELEASE_VENV := $(TOOLS)/release-venv
RELEASE_DIR  := $(CURDIR)/dist/release
RELEASE      := GOWORK=off $(GO) run -C deploy/release . -python $(RELEASE_VENV)/bin/python

.PHONY: release release-sign release-check release-fixtures

# A wheel records the version of the tool that built it, so that version is pinned.
$(RELEASE_VENV)/requirements.txt: deploy/release/requirements.txt
	$(PYTHON) -m venv $(RELEASE_VENV)
	$(RELEASE_VENV)/bin/python -m pip --quiet --disable-pip-version-check install -r $<
	cp $< $@

release: $(RELEASE_VENV)/requirements.txt
	rm -rf dist/release && mkdir -p dist
	$(RELEASE) -out $(CURDIR)/dist/release
	$(if $(SIGNING_KEY),$(MAKE) release-sign,@echo 'SHA256SUMS is not signed. To sign it: make release-sign SIGNING_KEY=FILE')

# The namespace keeps a signature that the key made for anything else from passing for a release's.
release-sign:
	$(if $(SIGNING_KEY),,$(error name an SSH key with SIGNING_KEY=FILE))
	rm -f $(RELEASE_DIR)/SHA256SUMS.sig
	ssh-keygen -Y sign -n sealedsum-release -f $(SIGNING_KEY) $(RELEASE_DIR)/SHA256SUMS

release-check: release
	again=$$(mktemp -d) && trap 'rm -rf "$$again"' EXIT && \
		GOCACHE=$$again/cache $(RELEASE) -out $$again/release && \
		diff dist/release/SHA256SUMS $$again/release/SHA256SUMS
	@echo "Both builds gave the same $$(wc -l < dist/release/SHA256SUMS) files."

release-fixtures: python-frameworks
	$(GO) test -trimpath -count=1 -run TestRecordThisRelease . -record
