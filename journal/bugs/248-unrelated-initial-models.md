# Bug 248: Unrelated initial models are averaged

Status: partly fixed. What is left is a model that was founded on zeros, on large values or on very few, and an update that names no base.

**How it showed.** Banks that had each made their own random model trained on from the blend. `SharedBase` might warn, and Flower and FLARE said nothing.

**The cause.** Only a pinned digest was checked, and there is none by default.

**The fix.** Each bank [signs a tag of its initial weights](../common-start.md), and the manifest lists the tags. Every training loop refuses a round that has more than one, and names the banks.
A first fix looked for the bank's own weights in the average, which missed small models and one odd bank among many.

**The tests** are in `python/tests/frameworks/test_first_round.py`.

**Any small random start is now sampled,** and not only that of a file which looks like a network. Measurements of that size need `--no-base`, or `"start": "independent"`.
`test_unrelated_models_are_refused_though_no_bank_names_its_start`, which commit d7fca125 had turned round, is back and passes. `test_unrelated_models_are_refused_though_the_founders_file_has_zeros` is expected to fail:
the README's example makes the same calls as that run, and so does a regression that is trained from zeros.
