from support import run_guide


def test_all_the_guides_snippets() -> None:
    run_guide()
