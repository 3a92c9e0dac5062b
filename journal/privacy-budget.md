# A privacy budget that lasts

## The problem

Opacus counts steps in memory. Our training runs for ever, is restarted by systemd, and trains some rounds twice. Each restart would begin again from an epsilon of 0.

## Choices

These were weighed on paper. `python/tests/frameworks/test_privacy.py` kills a bank in the middle of a round, starts it again, and checks the account against the steps.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who adds the noise? | Each bank, enough for itself | Sharing it out among the banks needs less, but each would rely on the others to add theirs, and on who is in the round. |
| When is a step paid for? | Before a round's first step, on the disk | After it, a crash could lose steps that the saved head has learnt from. For each step, it would cost a sync and an epsilon each time. |
| Where? | In a file beside the checkpoint, with the same checksum | Inside the checkpoint, `restore_head=False` would set it aside with the head. |
| What if the file is missing? | An error. A budget is created once, by hand | Creating it on first use would turn a lost volume into a fresh budget. |
| Which accountant? | Rényi, from Opacus | Its default, PRV, is somewhat tighter, but is a numerical convolution that we would run every round. |

## The seed

Banks may get the same initial weights by calling `torch.manual_seed` with the same number. Opacus draws its noise and its batches from that global generator. Every other
bank could then work out this bank's noise, and a restart would repeat it. So the budget gives Opacus generators of its own.

Seeding those is not enough on the CPU, where PyTorch's Mersenne Twister takes only 32 bits of a seed. So its whole state is filled from the operating system. It is
still not a cryptographic generator. Opacus's `secure_mode` has one, from the package `torchcsprng`, which we have not tried; with it the budget leaves the generators alone.

## What it costs

On the credit data, the ROC area fell from 0.865 to 0.862 at an epsilon of 1, and to 0.859 at 0.25. [The guide](../docs/privacy.md#what-it-costs) has the table, and says why that case is easy.
