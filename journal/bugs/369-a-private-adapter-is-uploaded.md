# Bug 369: A private LoRA adapter is uploaded, and overwritten

Status: fixed.

**Found by** an independent tester of the training connectors ("training 4").

**How it showed.** The kits were made for an adapter's file. Each bank had that adapter and a private one, which it had selected last. The private adapters were averaged and overwritten, with no error.

**The cause.** All adapters have the same names in their files, and the package took the active one.

**The fix.** A name now maps to every tensor that it fits. If that is more than one, the bank is refused before anything is sent, until `shared=` or `private=` leaves one. That covers Flower and FLARE, and a head that has the name of a pretrained layer without its prefix.

**What it cost.** A program with two such adapters must now choose, even if the guess was right.

**The test** is `test_a_name_that_fits_two_adapters_is_refused_until_the_bank_chooses`.

**The attack** found that in an added model the adapter with gradients was still taken. Only `shared=` and `private=` now choose.
