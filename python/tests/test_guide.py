from support import run_guide


def test_the_guides_snippets_that_need_no_framework() -> None:
    run_guide(until="## Personalization in PyTorch")


def test_the_readmes_quick_start() -> None:
    run_guide("README.md")


def test_the_guide_to_statistics() -> None:
    run_guide("docs/statistics.md")
