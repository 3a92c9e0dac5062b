# Bug 262: A checkpoint that is restored alone goes on with other frozen tensors

Status: mended.

**How it showed.** Only the checkpoint was put back from a backup, as the error for a damaged one says. The head then ran on other frozen layers, with no error. Under PEFT, adapters that training had merged
into the pretrained model were dropped from such a checkpoint. A random frozen layer was kept nowhere, and PEFT's unused copy of a random classifier had every restart refused.

**The cause.** The hashes were in a second file, whose absence meant both consent and an older checkpoint. That file had no values for a model with adapters.

**The fix.** The hashes are in the checkpoint. Consent is an empty file that is named for the new values. The smaller frozen tensors are kept for every model, and PEFT's `original_module` is not compared.

**The tests** are in `python/tests/frameworks/test_frozen_model.py`.
