# make wheel            dist/sealedsum-*.whl, which needs no Go; GOOS and GOARCH choose the platform
# make test-python      the package with only its core dependencies; lint-python runs ruff and mypy
# make test-frameworks  PyTorch, Flower, FLARE and the examples
# make test-xgboost     the trees, with the oldest XGBoost that the package allows and with the newest
# make check-models     seven public models, each averaged by three banks on five nodes; ARGS names others
# make example-fraud    ten banks train together on public credit data; also example-transformers, -trees, -privacy, -poison, -flower and -flare
# make compare-flare    time FLARE's homomorphic aggregation against SealedSum
# make compare-flower   time whole rounds of Flower, with SecAgg+ and with no encryption, against SealedSum
#
# The last three take options in ARGS. Everything is installed inside the checkout, in .venv. But test-python and
# lint-python have an environment of their own, which never has a framework in it.

PYTHON ?= python3
VENV   := $(CURDIR)/.venv
CORE   := $(TOOLS)/core
FLOWER := $(TOOLS)/flower
pip     = $(1)/bin/python -m pip --quiet --disable-pip-version-check
PIP    := $(call pip,$(VENV))

# CI sets UV, since uv installs the frameworks several times faster. It is not the default, as it ignores pip's settings.
install = .ci/fetch $(if $(UV),$(UV) pip install --quiet --python $(1)/bin/python,$(call pip,$(1)) install)

.PHONY: wheel python-core python-package python-frameworks python-new-flower lint-python type-check test-python test-frameworks test-xgboost check-models
.PHONY: example-transformers example-fraud example-trees example-privacy example-poison example-flower example-flare compare-flare compare-flower

$(VENV)/pyvenv.cfg $(CORE)/pyvenv.cfg $(FLOWER)/pyvenv.cfg:
	$(PYTHON) -m venv $(@D)

$(CORE)/requirements-test.txt: python/requirements-test.txt | $(CORE)/pyvenv.cfg
	$(call install,$(CORE)) -r $<
	cp $< $@

$(VENV)/requirements-%.txt: python/requirements-%.txt | $(VENV)/pyvenv.cfg
	$(call install,$(VENV)) -r $<
	cp $< $@

# The tests run against the installed wheel, as a bank would get it.
python-core: $(CORE)/requirements-test.txt
	GO=$(GO) .ci/fetch $(call pip,$(CORE)) install ./python

python-package: $(VENV)/requirements-test.txt
	GO=$(GO) .ci/fetch $(PIP) install ./python

python-frameworks: python-package $(VENV)/requirements-frameworks.txt

# This environment borrows all but Flower from .venv. Only pip, and not uv, sees what is borrowed.
SITE = -c 'import site; print(site.getsitepackages()[0])'
$(FLOWER)/requirements-new-flower.txt: python/requirements-new-flower.txt | python-frameworks $(FLOWER)/pyvenv.cfg
	echo "import site; site.addsitedir('$$($(VENV)/bin/python $(SITE))')" >"$$($(FLOWER)/bin/python $(SITE))/borrowed.pth"
	.ci/fetch $(call pip,$(FLOWER)) install -r $<
	cp $< $@

python-new-flower: $(FLOWER)/requirements-new-flower.txt

wheel: | $(VENV)/pyvenv.cfg
	GO=$(GO) $(PIP) wheel --no-deps --wheel-dir dist ./python

lint-python: python-core
	$(CORE)/bin/ruff check
	$(CORE)/bin/ruff format --check
	cd python && $(CORE)/bin/mypy --cache-dir $(CORE)/mypy src tests \
		--exclude '/(torch|transformers|_ranks|_live|_first_steps|_afresh|_outer_errors|_loading|_optimizers|_gradients|_reduction|privacy|flower|_flower_legacy|flare)\.py$$|/frameworks/'

type-check: python-frameworks
	cd python && $(VENV)/bin/mypy src tests
	.ci/type-check $(VENV)/bin/mypy

test-python:
	@$(TEST) python/tests

test-frameworks:
	@$(TEST) -beside 'type-check test-xgboost' python/tests/frameworks

# The newest asks for Python 3.12, but its library is the same for every Python, and it runs on 3.11 too.
# It is pinned, so that a new release cannot fail an unchanged tree.
XGBOOST := 2.1.1 3.5.1

$(TOOLS)/xgboost-%/installed: | python-frameworks
	.ci/fetch $(PIP) install --no-deps --ignore-requires-python --upgrade --target $(@D) xgboost-cpu==$*
	touch $@

test-xgboost: $(XGBOOST:%=$(TOOLS)/xgboost-%/installed)
	cd python && for installed in $^; do PYTHONPATH=$$(dirname $$installed) $(VENV)/bin/python -m pytest -q \
		-p no:cacheprovider tests/frameworks/test_trees_match_xgboost.py || exit 1; done

check-models: build python-frameworks
	.ci/fetch $(PIP) install -r lab/models/requirements.txt
	$(VENV)/bin/python lab/models/check.py bin/sealedsum $(ARGS)

example-fraud: python-frameworks
	@$(VENV)/bin/python examples/fraud/run.py $(ARGS)

example-transformers: python-frameworks
	@$(VENV)/bin/python examples/transformers/run.py $(ARGS)

example-trees: python-frameworks
	@$(VENV)/bin/python examples/trees/run.py $(ARGS)

example-privacy: python-frameworks
	@$(VENV)/bin/python examples/fraud/private.py $(ARGS)

example-poison: python-frameworks
	@$(VENV)/bin/python examples/fraud/poison.py $(ARGS)

example-flower: python-frameworks
	@$(VENV)/bin/python examples/flower/run.py

example-flare: python-frameworks
	@$(VENV)/bin/python examples/flare/job.py

compare-flare: python-frameworks
	@$(VENV)/bin/python benchmarks/flare/compare.py $(ARGS)

compare-flower: python-frameworks
	@$(VENV)/bin/python benchmarks/flower/compare.py $(ARGS)
