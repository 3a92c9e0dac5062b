# Bug 386: A local twin overwrites the average

Status: fixed.

**Found by** an independent tester of model files ("files 11").

**How it showed.** An output layer was tied to a shared embedding, and was named as local. After `fetch(into=...)` both had the bank's own values.

**The cause.** That of [bug 368](368-a-fetch-sets-the-head-back.md).

**The fix.** The same: `into=` gets no local tensor. A program that loads `Aggregate.tensors` itself can leave them out with `without_local()`.

**What it cost.** Nothing more.

**The test** is `test_a_local_twin_does_not_overwrite_the_average`.
