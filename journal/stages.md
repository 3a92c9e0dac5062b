# Names for the stages of a close, and four other knots

## The problem

An independent reading followed one update and one close through the code, and got lost in five places. "Closed" was
really several states, each tested by its own mixture of three conditions in four packages. A replica's `step` made its
choices between reads of the clock and the disk. A view that did not follow a group showed it as empty, unless the caller
remembered to ask first. An added model ran on a copy of the whole daemon. And `Commit` ran one rule twice, with a
captured variable to say which time it was.

## What changed

| before | after |
| --- | --- |
| `Phase == Closed && HasAllEntries && !AwaitsKeySums`, and its variants | `State.Stage`, with seven names and [one diagram](../docs/architecture.md#one-close-stage-by-stage) |
| the branches of `replica.step` | `situation.next`, a pure function with a table test |
| the field `Group.Receipts`, and `KnowsReceiptOf` | `ReceiptsOf` and `ReceiptOf`, which also return whether the view knows |
| `other := *d`, and four pointers to the first model | a `machine` and its `model`s, and one pointer |
| a rule that returned nil to mean "screen first" | check, screen, commit |

## Choices

These were settled by reading. No other design was built.

- **The groups' last sums are not a stage.** The rule for publishing never looks at them, because two equal results
  are enough, and the groups add up while the lists and the key holders are awaited. They are work within
  `AwaitingResults`. The status names a late group whatever the stage.
- **The stage is worked out, and not stored.** A stored one would cost a transaction for each step of a close, and a
  restart that voids a report would have to write it back.
- **`Commit` does not check first in a round without key holders.** That would verify every signature twice. Instead
  the commit refuses a round that has gained key holders since the check, which only a forged record can do.
- **One pointer to the first model remains,** `View.FirstModel`. The protocol keeps the list of nodes, the revocations and the letters
  in the first model's ledger, so an added model must be able to read that. See [below](#the-machine-owns-what-the-models-share).
- **A view's receipts and groups were at first still exported.** They are now private. `Group` and `DueSum` say whether the view knows, and the
  methods that end in `InView` say by their names that there may be more. One caller of `DueSum` can meet a group that the view lacks and
  goes on, and then only sends a report sooner.

## How we know that behaviour is the same

The simulation hashes every event of a seed into a trace. Seeds 1 to 30 gave the same 30 traces before and after.

Twelve seeds with key holders all gave different traces, which was a surprise. The cause is that the check before
screening now goes through `View.Check`, where it was a `View.Update` that wrote nothing. With that one call put back, all twelve
traces were the same as before. The clearer call stayed, and those seeds pass with it.

The short tests catch all 58 mutants of `stage.go` and `choice.go`.

The simulation does not run the daemon, so that change rests on the daemon's own tests and on
`TestDrainWaitsForAnAddedModel`.

The status has one new sentence, for a round whose groups have not all listed their banks. In that case it could say before that
the round was about to publish.

## The machine owns what the models share

After that step, the first model still made the judge of slow nodes, the key holders' mailboxes, the disk's health, the memory for pieces and
the connections to other nodes, and an added model borrowed them. So the daemon had two ways to make a model, and so had four of its parts.

Now the machine makes them: `aggregator.Machine`, `admission.Supplies` and `httpapi.Connections`. One function, `addModel`, makes every model from those.

We did not give the federation a ledger of its own for the list of nodes, which would have left nothing special about the first model. That is another
protocol, with an extra ledger to follow even where there is one model, and the paths without a name would still belong to some model.
[What still differs](../docs/architecture.md#several-models) is therefore what the protocol asks for, and a larger cache of pieces.

In the same step, `control.newPartialReports` became three functions: one sorts a node's sums, one makes their reports, and one goes through the rounds.
Thirty simulation seeds without key holders and twelve with them gave the same traces before and after. The simulation runs only one model,
so added models rest on the tests of `daemon`, `admission` and the commands.
