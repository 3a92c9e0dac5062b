# Bug 30: Rotations and shapes ignore each other's plans

Status: mended.

## How it showed

A finer key left a reshaped model coarse. A key with another profile stopped every added model. A reshape went back to the founding plan. A
summed model could get a key for an average.

## The cause

A shape was planned from the founding request, and a rotation kept the shape's plan whole.

## The fix

The order for a key records its plan, and a shape starts from the present one. A rotation gives every model the key's profile and any new
room for weights. It gives the first model just those limits in which the key differs from the last, and a bank's consent to the key covers
those. `publish` plans every model before it posts anything. It takes the models from the signed orders, and refuses only for a plan that
cannot be met, so a spoilt model cannot hold up a key with the same plan.

## The tests

In `cmd/sealedsum/testdata/keys-and-plans`, `a-key-changes-only-what-it-changes`, `a-finer-key-makes-a-reshaped-model-finer`,
`another-profile-stops-no-added-model`, `a-sum-takes-no-key-for-an-average` and the two `a-new-shape-has-` scripts.
`TestEveryAverageIsRightThroughMixedChanges` mixes them at random.

## What it cost

The order `amend` has a new field, `key_plan`. A derived plan never gives up room for weights, so its uploads may be larger than they need
be.

## The attack

By reading: the same key published twice, a model that has missed keys, a bank that joined after a rotation, and an operator who gives a false `key_plan`, which the banks' consent still bounds. Nothing was found.
The mixed test failed once a reshaped model no longer took a key's limits. It has no restores, outages, key holders or added models, so those are covered only by the scripts.
