# Ways in which a cluster could flatter itself under the load generator

## The problem

An independent check of 6ec6afc built a node that closes rounds at three quarters of their deadline. It passed
`every-behaviour.toml`, with a negative added wait. The same check saw a fault at `download:50%` strike after every reader
already had its bytes, so that the run claimed to have survived a fault which had met nobody.

Both were missed for one reason. The checks asked whether each answer was right, and an early close gives right answers.

## The early close

Check 9 fails a round that lacks a bank and closed before its deadline. It takes the earlier of the manifest's time and the
moment at which any bank heard of the close, so a node gains nothing by lying in the manifest. The campaign has the same
check, `deadline`, on the recorder's clock alone: a round cannot have opened before the last read which found the round
before it unpublished.

With the cheating node, both rounds of `every-behaviour.toml` now fail (closed after 3.01 and 3.00 s, of 4 s), and a
campaign of 11 rounds had 9 violations. An honest campaign of 11 rounds under faults had none.

## Faults during the download

Reacting faster cannot help: a small aggregate is in the readers' sockets before any fault can be aimed. The options were:

| option | why not, or why |
| --- | --- |
| stop all readers at N% until the fault has struck | the bytes may be in their sockets already, and the pause is added to every round time |
| start one reader late | that reader alone then sets the p99 |
| hold one request to each node back, unsent, and at most two for a bank | chosen: the bank's other requests keep its link busy |

`TestDownloadFaultsMeetReaders` kills every node for a second at 0, 50 and 100% of the download, and requires that a reader
had to wait. On 6ec6afc it failed in 9 of 9 tries. One case is left: a `leader` from which no bank reads anything. The
report then says that the fault met no reader.

## Other ways, found by reading

- **Opening a round and answering with an error.** The clock started at the retry, after the round had opened. It now starts
  when the round was last seen not to be open.
- **Leaving slow banks out.** A bank with no receipt was missing from the receipt wait, so dropping it improved the p99. It
  now counts until the close.
- **Claiming a late close**, which shortened `close_to_publish_s`. That fails check 9.
- **Skipping fsync in a workload with faults.** The check was off for all its rounds, and is now on until the first fault.

The count of fsyncs and the placement are still the nodes' own word. Only the campaign's power cuts and wipes test those.
