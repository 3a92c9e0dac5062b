# Bug 406: A float64 constant is rounded to float32

Status: fixed.

**Found by** an independent tester of the training connectors ("training 24").

**How it showed.** A buffer of 0.7 came back as 0.699999988.

**The cause.** The base is kept in float32, and was loaded whole.

**The fix.** A float64 tensor is left alone if loading would only round it, in Flower and FLARE too.

**What it cost.** One comparison for each float64 tensor.

**The test** is `test_a_float64_constant_stays_exact`.
