# Bug 418: The largest retention crashes every node

Status: fixed.

An independent tester of the rounds found it (rounds 2).

With the largest integer as `--retain-rounds`, a subtraction wrapped round, and every node panicked at every start.
That arithmetic no longer overflows, so a chain with such an order should run. That was not tried. New orders and deals must keep to `policy/limits.go`.

The test is `TestNoOrderTakesASettingAboveItsLimit`. The cost is that no more than 10,000 rounds can be retained.
