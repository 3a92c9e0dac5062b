# Bug 536: With one wrong clock, two nodes get their turn together, and one is called fit

Status: fixed.

An independent tester of the operator's tools found both. A clock that was one turn fast let two `await-turn` commands return together. A node whose clock had passed its certificate's end was not ready, but `sealedsum_fit` stayed 1, so its alert could not fire.

Each node took its turn by its own clock. All now go by the median of the clocks in the survey that they already make. Only `/readyz` looked at the certificate, and it now shares that with the metrics.

The tests are `TestOneWrongClockMovesNobodysTurn` and `TestANodeWhoseCertificateHasExpiredIsNotReady`. The fixes add no call.
