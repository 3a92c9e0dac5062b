# Bug 460: A new key and a restore send lost rounds through the outer optimizer again

Status: fixed.

An independent tester of the operator's tools found it. Three rounds were up to 0.058 off. After the fix of bug 321 such banks got `stale` instead, and lost that training.

**Cause.** A shape's key comes from its order. The restore signs that anew, so no bank could open its state of the lost round.

**Fix.** A bank keeps the shapes that a restore has lost. It now opens its states under their keys too, and carries them over.

**Test.** `TestBanksGoOnFromALostRoundWhoseShapeWasLostToo`.

**Cost.** Nothing that was noticed.
