# Bug 499: A default type of 16 bits draws more rows than the budget pays for

Status: fixed.

**Found by** a second independent tester of the clients ("clients2 2").

**How it showed.** After `torch.set_default_dtype(torch.bfloat16)`, batches of 100 had 1,075 rows. An epsilon of 2.60 was charged as 1.49.

**The cause.** Opacus compares its rate with random numbers of the default type.

**The fix.** Under such a type, the budget has the sampler draw in float64.

**The test** is `test_a_default_type_of_16_bits_draws_no_more_rows_than_are_paid_for`.

**What it cost.** Under such a type, each of PyTorch's calls during the loading of a batch passes through Python.

**The attack** showed that a parameter in bfloat16 rounds the noise away if its summed gradient is large. Trained parameters of 16 bits are now refused before anything is paid: `test_parameters_that_would_round_the_noise_away_are_refused`.
