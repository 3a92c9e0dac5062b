# Bug 261: Complex, packed or two-valued weights are taken for buffers, and never averaged

Status: mended. It was in no release.

**How it showed.** A spectral layer's complex `weights1` was listed among "buffers that are not floating-point", and a bias of two values called `mask_bias` among the constant masks. Each bank got its own back.
By reading, a quantized `weight_packed` went the same way. The note at the founding names only three tensors of each kind, so a user could miss them.

**The fix.** A complex tensor is refused unless it is a rotary table or is named as local, and so is `weight_packed`. A tensor with `mask` in its name is proposed only if one of its two values is 0, or is -1e4 or less.
A trained gate that has such a name and starts as zeros and ones is still proposed, and needs `--share`.

**The tests** are `test_a_complex_weight_is_not_taken_for_a_buffer`, `TestASurveyProposesOnlyWhatIsNotTrained` and `TestIntegersAloneAreSummedAndQuantizedWeightsAreRefused`.
