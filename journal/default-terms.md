# The default terms

## The problems

An independent check found two attacks by one operator, and a trial as a new user found a third problem.

1. With a largest share of 50, which our example suggested, the operator capped two of four banks at 1. One heavy bank took its own update
   out of the average, and read the other's to within 0.002. By default there was no share at all.
2. `model reshape --bound 1e-6` passed as a stricter plan. Banks that clip then published a model whose largest weight was 8e-6, not 4.
3. Nobody had a least weight unless they asked, so the default upload was 27.5 MB for 20 MB of plaintext.

## Why earlier reviews missed them

The share was tested against a reader who has only the average, and who sees that no bank dominates it. But every reader is a bank, and knows
one term of the sum. The plan was tested by making each limit larger. We had thought about a smaller bound, and wrote that a bank "drops out".
That was true of the Go client, and clipping is in the Python package, where no liar was tested. All our measurements came from workload files,
which set least weights, so no number that we looked at was that of the defaults.

## The share

| option | |
| --- | --- |
| a rule of its own: the weight outside the two heaviest is at least some part of the heaviest | exact, but a second term in every claim and manifest. Not built |
| **a largest share of 33** | the two heaviest have at most 66%, so the rest outweigh either. No format changes |

Three equal banks have 33.3% each, so the default takes four banks. That is right: among three, each sees the mean of the other two.

What should "a roster that cannot meet it" mean? Take 300 Zipf caps with a skew of 1.2, and least weights of a quarter.

| the heaviest is at its cap, and the others at | its share |
| --- | --- |
| their caps | 25% |
| 68% of them | 33% |
| their least weights | 57% |

Refusing whenever some weights could fail would refuse this roster, and any of fewer than ten equal banks. Yet volumes mostly rise and
fall together. Lowering caps unasked would change whose data counts, which is for the banks to decide. So `deal` refuses only a roster that fails
with everybody at their caps, and otherwise prints how much the others must bring. A round that misses the share waits, and exposes nobody.

## The least weight

For those 300 banks an upload is 27.5 MB with least weights of 1, 20.0 MB with a quarter of the cap, and 18.8 MB with the cap itself. A quarter
gets most of the gain. `standard` gains nothing, and so keeps 1.

## The bound

A plan must now have exactly the bound and norm limit that the bank agreed to, and the bound that a bank clips to is never one that it has not
agreed to. One accepted value for each model would not do: accepting the new bound would make the open round, and all earlier ones, unusable.
A set of accepted values would let an operator go back to a bound that the model has outgrown. So the kit keeps a list, and the model's
shapes may only move forward through it.
