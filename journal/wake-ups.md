# Waking a busy node less often

## The problem

After [runs](runs.md), `harrowgate-compact.toml` cost the nodes 0.63 of 69fb31e's processor time, and the target is 0.55. A new profile had no large item in our own code.
But Go's scheduler had 17% and its monitor thread 7%, and a fifth of the samples were in the kernel's code for switching and waking threads. So we looked for what wakes a node.

## What we changed

- **A long body wakes its reader once for a batch.** Each of the 20 stragglers woke a node 20 times a second. A node now asks the kernel, with `SO_RCVLOWAT`, to wake it
  only when most of a batch has arrived. It withdraws that wish within 250 ms, so that it still sees a slow upload move.
- **Pulses share a tick**, as do the checks of slow uploads. Hundreds of waiting banks each had a timer of their own. No pause became longer.
- **gRPC's windows are fixed.** To size them, it followed the ledger's messages with pings.

These are the nodes' seconds for a quarter of a round with all 20 stragglers. The five ran side by side on 8 cores, twice. The trial for gRPC also had a pool of workers, which we did not keep.

| 69fb31e | before | batches | gRPC | both |
| --- | --- | --- | --- | --- |
| 44.6, 43.9 | 27.8, 27.6 | 26.7, 26.2 | 27.2, 26.8 | 26.2, 26.0 |

With a shared tick for the slow pulses as well, a whole round took 105.4 s against 112.1 on one machine, and 116.2 against 125.1 on another. The next profile showed 3% in
pulses, so we put the quick ones on a tick too. That step by itself is within the noise: 83.2, 76.2 and 75.6 s with it, and 88.9, 69.9 and 98.4 s without.

## What we did not take

These were weighed, and not built.

- **Fewer probes of the ledger.** The ledger is 17%, but its probes are what finds a stopped leader in under a second.
- **Partial sums half as often.** They are 5%, but an update must be on three disks within 10 s.
- **More timer slack.** A node with two cores would wait still longer for a thread that is stuck in an fsync.

## The result

**We reached about 0.55, which is the target with no margin.** One whole round with no kill was timed alternately on two virtual machines with 8 AMD EPYC cores each. All runs passed their checks.

| | 69fb31e | 2402a49 | ratio of medians |
| --- | --- | --- | --- |
| nodes' CPU on the first machine, s | 174.1, 181.9, 184.8 | 100.3, 97.9, 102.1 | 0.55 |
| on the second, which was less steady | 151.3, 123.9, 167.8 | 83.2, 76.2, 75.6 | 0.50 |
| p99 added wait on the first, s | 4.7, 4.8, 5.5 | 2.0, 2.3, 2.6 | |
| p99 receipt wait, s | 0.28, 0.31, 0.28 | 0.29, 0.31, 0.30 | |
| median receipt wait, ms | 20, 20, 20 | 29, 27, 29 | |

The six pairs have ratios from 0.45 to 0.62, and their median is 0.55. The 0.63 was from a machine with 32 cores, where we have not measured again. On 8 cores the code
before these changes had 0.61 to 0.64.

A stampede of 20 `standard` updates is no slower. In three alternating runs of three rounds, ingest was 803 to 972 MB/s before, and 855 to 934 after.
We did not time the batches over a long or lossy link.

## A wrong guess

We first profiled a quarter round with only four stragglers, which hid most of the wake-ups that slow banks and their wait cause.
