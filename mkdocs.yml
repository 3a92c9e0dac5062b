# `make docs` builds this site. Pages are named by their paths in the repository; docs/site/hooks.py gathers them.
site_name: SealedSum
site_description: Secure aggregation for federated learning
docs_dir: docs/site/static
site_dir: dist/site
hooks: [docs/site/hooks.py]
watch: [docs, journal, README.md, SECURITY.md, python/src]
extra_css: [site.css]

nav:
  - Start:
      - What SealedSum is: README.md
      - The alternatives: docs/comparison.md
      - Guarantees: docs/guarantees.md
      - Security: SECURITY.md
      - Known issues: docs/known-issues.md
      - Changelog: CHANGELOG.md
  - Training:
      - A bank's guide: docs/bank-guide.md
      - Model files: docs/model-files.md
      - Pretrained models: docs/transformers.md
      - Sending differences: docs/differences.md
      - scikit-learn and LoRA: docs/other-models.md
      - Boosted trees: docs/trees.md
      - Sums and statistics: docs/statistics.md
      - Differential privacy: docs/privacy.md
      - "Example: a fraud model": examples/fraud/README.md
      - "The same as a notebook": examples/fraud/fraud.ipynb.md
      - "Example: boosted trees": examples/trees/README.md
  - Operating:
      - Setting up: docs/operations.md
      - Sizing: docs/sizing.md
      - Certificates and keys: docs/credentials.md
      - Administration: docs/administration.md
      - Monitoring: docs/monitoring.md
      - Undoing a bad round: docs/undo.md
      - Several models: docs/models.md
      - Key holders: docs/holders.md
      - An HSM, and your own CA: docs/own-ca.md
  - Reference:
      - For banks:
          - Training in detail: docs/training-details.md
          - What the founder decides: docs/founding.md
          - Differences in detail: docs/differences-details.md
          - Statistics in detail: docs/statistics-details.md
          - Trees in detail: docs/trees-details.md
      - For operators:
          - Runbook: docs/runbook.md
          - The cluster file: docs/cluster-file.md
          - Deployment options: docs/deployment.md
          - Administration in detail: docs/administration-details.md
          - Recovery in detail: docs/recovery.md
          - The audit log: docs/audit-log.md
          - Metrics: docs/metrics.md
          - A node's limits: docs/limits.md
          - Versions: docs/compatibility.md
          - Upgrading from earlier builds: docs/upgrading.md
      - Python:
          - python/sealedsum.md
          - python/sealedsum.torch.md
          - python/sealedsum.transformers.md
          - python/sealedsum.trees.md
          - python/sealedsum.flower.md
          - python/sealedsum.flare.md
          - python/sealedsum.privacy.md
          - python/sealedsum.errors.md
      - Commands:
          - commands/sealedsum.md
          - commands/sealedsumd.md
          - commands/sealedsum-holder.md
          - commands/sealedsum-migrate.md
          - commands/sealedsum-lab.md
  - Specifications:
      - Architecture and glossary: docs/architecture.md
      - Timeouts: docs/failures.md
      - What is deleted: docs/deletions.md
      - Cryptography: docs/cryptography.md
      - Kits: docs/kits.md
      - Protocol: docs/protocol.md
      - Ciphertexts: docs/ciphertexts.md
      - OpenAPI: source/docs/openapi.yaml.md
  - Performance:
      - Figures: docs/performance.md
      - Against FLARE: docs/flare-comparison.md
      - Against Flower: docs/flower-comparison.md
  - Developing:
      - Contributing: CONTRIBUTING.md
      - Making a release: docs/releasing.md
      - The journal of decisions: journal/README.md
      - The lab:
          - Workloads: docs/workloads.md
          - The tests of each promise: lab/promises/tests.md
          - Every promise, by its id: lab/promises/promises.md
          - Checking them from outside: lab/promises/README.md

# A broken link or anchor, or a page that is missing from the navigation, fails the build.
strict: true
validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

theme:
  name: material
  font: false  # so that a reader's browser calls no other site
  icon: {logo: material/sigma}
  features: [navigation.tabs, navigation.sections, navigation.footer, toc.follow, search.highlight, content.code.copy]
  palette:
    - {media: "(prefers-color-scheme: light)", scheme: default}
    - {media: "(prefers-color-scheme: dark)", scheme: slate}

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc: {permalink: true, toc_depth: 3}

plugins:
  - search:
      separator: '[\s\-_.,:=()/`"]+'  # so that "norm limit" finds norm_limit and --norm-limit
  - mkdocstrings:
      handlers:
        python:
          paths: [python/src]
          options:
            filters: ["!^_", "!^from_json$"]
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            show_signature_annotations: true
            show_root_toc_entry: false
            show_source: false
            show_attribute_values: false
            show_labels: false
            signature_crossrefs: true
            show_symbol_type_heading: true
            docstring_section_style: list
            docstring_options: {warn_missing_types: false, warn_unknown_params: false}  # one line may describe several
