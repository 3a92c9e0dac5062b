# Bug 122: The ledger has no leader after rot at three voters in turn

Status: open.

## How it showed

`TestWorkloads/faults-ledger-rot` failed in one run of four, at d7f3f1c. The leader's log rotted in each of three rounds, at three nodes of four, within about five seconds.
After the third, no node had a leader for 170 s, and the round with its receipts did not publish. No wrong answer was given.

## The cause

It is not known, since the test keeps only the end of each log. One guess is that the second voter had not yet mended its log when the third was struck.
Two rotten voters of three then wait for an operator, as they should. The other is that a wait for witnesses never ends. The nodes' `/readyz` would tell which.

## The fix

None has been tried. The test is unchanged, and can fail again. It fails too rarely to be marked as expected to fail.

## The attack

There is no fix to attack.
