# Bug 530: With `Scoring`, one late round splits the banks into two camps

Status: partly fixed.

**Found by** an independent tester of the training connectors.

**How it showed.** With four banks and a quorum of two, two were late once. The pairs then took turns until the run ended, and no later round had scores.

**The cause.** A late bank sent no scores, so the others waited for them, and became late in their turn.

**The fix.** A bank that has missed a round answers that round's sum with a question of its own, which has no numbers. The others get `MixedQuestions` at once, and train on.

**The test** is `test_a_bank_that_misses_a_round_keeps_nobody_waiting_for_its_scores`.

**What it cost.** One upload. The others still wait for a bank that is down.

**The attack** found that with `max_lag`, a late bank waited for the next round before it answered, so the others waited once for all of `wait`.
It now answers as soon as it has its receipt for that round. That costs a call for the status in each round.
At first it then scored that round with the others. A second attack found that after a stall of more than `wait`, it did so one sum ahead of them, waited there, and in two runs of four no round had scores again.
It now says that it has no scores for that round either, and waits for nothing. So a late update costs the scores of two rounds, or three after such a stall.
`test_a_bank_whose_late_update_enters_the_next_round_keeps_nobody_waiting_for_its_scores` shows it.
`test_a_round_with_a_late_update_has_scores` is expected to fail.
