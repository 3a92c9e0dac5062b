# Bug 325: small moves are dropped in every round

Status: partly fixed.

An independent tester of leads that came from reading found it (leads 13, K9). Rows that moved by 2e-5 in each of 70 rounds lost 89% of that.

**Cause.** While a block's flag is down, a step within the noise is set to zero. One row that nobody moved kept it down.

**Fix.** [Each row has a flag of its own](../single-flags.md), and each zero has one in its turn. A model gets them with its next plan.

**Test.** `TestSmallMovesCountBesideValuesThatNobodyMoves` and `test_small_moves_of_a_row_add_up`.

**Cost.** About 2% more bytes, and up to one value for each row if rows are short. Banks learn which rows were moved, and not only which blocks.

**What is left.** A zero among zeros that stay loses its steps that are within the noise until its turn. That is once, and for at most 128 rounds. `TestAZeroNeedNotWaitForItsTurn` is expected to fail.

**An attempt at that.** `singleFlags` was made to return `(room + 1) / 2` flags for zeros, so that each has one in every round. That test then passed. For four banks and 5 million values, the upload and the download each went from 10.3 MB to 20.5 MB.
Nearly every model has zeros, if only in a bias, so differences would be larger than whole weights, and not of about 16 bits as the manual says. It was undone.

No use of the present flags can do. Unmoved zeros must stay exact, and a step can be as small as a bank likes, so the sum must say of each of 4,000 zeros whether any bank moved it. The 32 flags hold 512 bits.
A bank could instead pay its dropped steps at the zero's turn. But it trains from the unmoved zero again in each round, and so finds much the same step, which would then count up to 128 times.
