# make docs        the documentation site, in dist/site; a broken link fails it
# make docs-serve  the same at http://127.0.0.1:8000, rebuilt whenever a page changes
#
# The tools have an environment of their own, so that they cannot disturb what the tests install.

DOCS_VENV := $(TOOLS)/docs
MKDOCS    := PATH="$(DOCS_VENV)/bin:$$PATH" NO_MKDOCS_2_WARNING=1 mkdocs

.PHONY: docs docs-serve

docs: build $(DOCS_VENV)/requirements.txt
	$(MKDOCS) build

docs-serve: build $(DOCS_VENV)/requirements.txt
	$(MKDOCS) serve

$(DOCS_VENV)/requirements.txt: docs/site/requirements.txt
	$(PYTHON) -m venv $(DOCS_VENV)
	.ci/fetch $(DOCS_VENV)/bin/python -m pip --quiet --disable-pip-version-check install -r $<
	cp $< $@
