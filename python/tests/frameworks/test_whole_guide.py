from support import run_guide


def test_all_the_guides_snippets() -> None:
    run_guide()


def test_scikit_learn_and_lora() -> None:
    run_guide("docs/other-models.md")


def test_pretrained_models() -> None:
    run_guide("docs/transformers.md")
