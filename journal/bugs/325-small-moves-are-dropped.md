# Bug 325: small moves are dropped in every round

Status: fixed.

An independent tester of leads that came from reading found it (leads 13, K9). Rows that moved by 2e-5 in each of 70 rounds lost 89% of that.

**Cause.** While a block's flag is down, a step within the noise is set to zero. One row that nobody moved kept it down.

**Fix.** [Each row has a flag of its own](../single-flags.md), and so has each zero. A model gets them with its next plan.

**Test.** `TestSmallMovesCountBesideValuesThatNobodyMoves` and `test_small_moves_of_a_row_add_up`.

**Cost.** About 2% more bytes, and up to one value for each row if rows are short. Banks learn which rows were moved, and not only which blocks.

## Single zeros

At first zeros had their flags in turn, so a zero among zeros that stay lost its small steps for up to 128 rounds. A flag for each was tried, and undone for its size. It is now back, since a wrong answer is worse.
A plan has `zeros` if the first base has any, or if its values are not known, and then half of a ciphertext's slots are their flags. `TestAZeroNeedNotWaitForItsTurn` failed without that.
A stored plan lacks the field, and gives the bits that it gave. So does a plan whose updates would otherwise pass the nodes' limit of 135 GB.

**Cost.** Such a model's uploads and downloads double. Nearly every model has zeros, if only in a bias, so differences are now often larger than whole weights. These are from `sealedsum plan`, with caps of 1,000. No round was timed.

| model | before | after |
| --- | --- | --- |
| 4 banks, 5 million values: upload and download | 10.3 MB | 20.5 MB |
| 300 banks, 5 million values: upload; download | 12.3 MB; 11.0 MB | 24.3 MB; 21.8 MB |
| 4 banks, a billion values: a node's disk | 43 GB | 52 GB |

Banks also learn which zeros were moved.

**Cheaper ways** were only reasoned through. A step can be as small as a bank likes, so the sum must say of each zero whether any bank moved it, and 32 flags cannot do that for 4,000.
A bank could pay its dropped steps at the zero's turn. But it finds much the same step in each round, which would then count up to 128 times.
Flags for only the base's zeros would cost little in most models. They need a plan that knows where those are, and a rule for a bank with another base, and were not tried.

**The attack.** An independent tester reshaped a model beside programs of commit 3f7b5c18, which has the same unreleased protocol. Its banks called the order forged, and with one such node of three the round did not publish, and the status spoke of a liar.
No wrong result was seen. By the code, [`tied_variances`](574-a-variance-tied-to-another-name.md) does the same. The protocol was not raised, so all programs must be upgraded before a new plan.
The tester also read that the noise limit counts one and a half slots for each value, where such a plan has two. That was not followed up.
