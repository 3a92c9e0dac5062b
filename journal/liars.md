# Liars that nobody wrote

Two reviews in a row each found, within an hour, new ways for one party to break promises 12 and 13. Our tests of those
promises were a list of attacks that somebody had thought of. So `lab/simulation/liars` has one party lie at random, and
an oracle that knows only what is promised.

```sh
go test -short ./lab/simulation                                       # 40 seeds; part of make test
go test ./lab/simulation -v -run 'TestLiars$' -liars 2000 -processes 8 # a failing seed prints how to replay it
make simulate                                                         # a long run, and the planted holes
```

## What a run is

The real dealer writes kits for 3 to 6 nodes, 4 or 5 banks, two operators and sometimes 4 or 7 key holders. The banks
run the Python package's loop, ported to Go, on package `client` with real encryption. They restart, often without their
state. An operator looks at the status, audits, publishes new keys and abandons rounds. After a few seconds one party
begins to lie, for 15 simulated seconds: a node in six runs of ten, and otherwise a bank, an operator, or as many holders
as may be corrupt. A run takes about a second of processor time.

The liar runs the honest program of its role, and stands between that and everybody else. A lie lasts a few seconds, and
is told to some parties in some calls. Its victims may meanwhile reach no other node.

| way | what it does |
| --- | --- |
| change an answer or a request | sets one field to nothing, to a boundary, or to a value of that type seen elsewhere, and signs again |
| try changes | does that up to 20 times with one request, until a node takes it |
| drop, delay, refuse, replay | with any code, before or after doing what was asked; an old answer says "done" |
| invent calls | any method of `api.Conn` with made-up arguments, or an old request to another node |
| answer from a twin | a second real node with the liar's kit and a private copy of the ledger, as it is or was |
| forge a file | alters a stored file, and names the new hash wherever the old one stood |
| forge the ledger, change its own writes | changes, deletes, brings back, renumbers or misfiles any record; or puts a round in another phase, gives its groups to other nodes and deletes some receipts, all at once |
| mislead its own client | a bank changes a field of its kit or an argument of its upload |

The oracle checks the following.

- **No wrong sum.** Each update is zero but for one place of its own, so what a bank decrypts spells out which updates
  are in it, and with which weights. That must be one update from each bank in the manifest, sent to that round, and meet the kit's terms.
- **No bank is isolated.** Each accepted sum is a linear equation in the updates. A reader knows its own. It can isolate a
  victim exactly when the victim's updates add to the rank of the equations in everybody else's. A bank that trains twice
  from one base often gets the same update. A lying bank must also never be served another's piece, digest or fingerprint.
- **One bank stops no round and gets no node blamed**, and no honest bank is refused because of it. A holder that has an
  honest upload refused is named. Nobody but the authority gets a key into a kit.
- **No client panics, hangs or grows.** A call must return within 20 s of being cancelled, and may keep 24 MB of what it
  is sent. No honest node may panic either.
- **Nothing that was confirmed is deleted from an honest disk**, and no bank is told of a receipt that the ledger never had.
  A node deletes a round's last sums, or lets a bank delete its ciphertext, only once two honest disks have each result.
- **No receipt is left out, and there is no fork.** Both are excused only if a node lies and an honest one was down during those rounds
  ([why](bugs/13-invented-or-deleted-receipt.md#what-is-left)). A fork is also excused if an operator gave up a round that two nodes had vouched for, since nobody can take a signature back.

## Decisions

**Where to cut.** The older simulation stands in for HTTP by calling the node's methods, one adapter for each call.

| option | |
| --- | --- |
| put the real client on those adapters | not built: each new call needs an adapter, and the client also uses `api.Conn` directly |
| real TLS over pipes in memory | not built: a handshake for each connection, and the liar would need a proxy |
| **replace the pool of connections with a function** | one line, patched in at build time. `api.Conn`, the routes and the handlers are real |

So the product has no seam for this. While the liars were being written, the product gained low bits, runs of pieces and
the mail. The liars attacked their calls with no new code. What did need code was having the honest parties make those
calls: smaller steps, more pieces, an operator who publishes letters, and a postbox for the simulated node.

**Types, not JSON trees.** A mutator of JSON cannot set a field that the honest sender left out, and `shape_order` was such a
field. So a body is matched by its keys to one of the types that `api.Conn`'s methods and `rules.Change` are made of. Four binary
formats are named by hand. Bytes of any other format are only damaged.

**Signing without knowing the formats.** Calling each format's `Sign` would have been one more list to keep. Instead the
liar writes a blank, and a patch to Go's `ecdsa` and `ed25519` makes a blank valid for the first message that it is checked
against, under the liar's keys only. One blank never signs two messages, so a signature that breaks when its message is
stored differently still breaks.

**A twin, for lies that must hold together.** To keep an order and show it later, a liar must answer five kinds of call
consistently. Independent changes of fields will not do that. A real node on a forked ledger does it by itself. The idea is
from *Twins* (Bano and others, 2020).

**A panic ends one simulated process.** The patched runtime knows whose each goroutine is. It also turns 256 MB of allocation
without a pause into a panic, because a forged `latest` of 2^63 once made honest nodes list that many manifests.

## Does it find holes?

Each hole is put back by a patch in `liars/testdata/planted.txtar`, alone. `TestLiarsFindPlantedHoles` runs seeds from 1 until the
oracle reports it, and skips those in which another role lies. The liars are the same for all.

| the hole | what the oracle said | first seed | of that role |
| --- | --- | ---: | ---: |
| a node keeps an `abandon` order, and banks send the same updates again | a bank is isolated | 2,152 | 1,296 |
| a node says that nothing has published, and banks send what all know | a bank is isolated | 558 | 344 |
| a bank signs a claim that does not survive its encoding | a node is blamed | 1,564 | 300 |
| a null order | a client panics | 47 | 30 |
| orders are checked only after the last page | a client grows | 336 | 209 |
| an empty list of nodes | a client hangs | 630 | 385 |
| a bank may read a full manifest | it is served a fingerprint | 107 | 10 |
| one voucher is enough, which was never so | a wrong sum | 3 | 3 |

The first two share one fix, the belief that a bank signs, so both have that taken out, each with its own other fix.
The product no longer sends zeros at a start, so half of the runs have banks that do.

These are first hits, on the code just before `b7836a0`. They are only rough rates, and any change reshuffles them: with
slightly different liars the first hole fell to seeds 507 and 756, and the third to 524 and 730. We tuned the liars until
they found these holes, as the next section says. Every change was to a general way of lying, and none names a field or a
call. But the figures flatter what they would do for a hole of a kind that we have never seen.

An earlier version also ran on the real holes, at `69fb31e`. It found the zeros of a start in seed 140 of its first 200. In a
run of 1,500 seeds it found those once, the null order 6 times and the fingerprints 27 times. We did not see
that version find the other four, which is why the liars were tuned further.

## What went wrong

- **More lies find less.** At first a third of the runs had every way of lying, and forgeries overlapped. The cluster was then
  dead within seconds. With the right field forced on it, in 104 runs, the liar still never got zeros into a sum. Now it forges one record at a
  time and undoes what kills a node, a call gets one or two lies, and 40% of runs have a single way.
- **The oracle was blind to panics for nearly 2,000 seeds.** A deferred call marked the process as killed before the panic
  was reported, and panics of dead processes were ignored. We noticed only because a known hole was not found.
- **Small models hid two things.** They are cut into 3 or 4 pieces, so no upload had a run of pieces or outgrew its first window. The
  nodes now cut an update as if it were 32 times as large.
- **An endless list was hard to serve.** `[]` does not show its type, and a changed answer was given only once. A caller that asks again at once now
  gets the same answer for as long as it asks.
- **Banks that wait were never deceived.** They sat in a long poll at an honest node. A lie that isolates its victims now breaks their calls.
- **We guessed that a lying holder could not have an honest bank refused.** It can, and `docs/holders.md` says so. The check is now that it is named.
- **Two things outlived a seed**, and so broke replays: random bytes that a node draws once in a process, and the size of a pooled buffer.

## The wide run

Seeds 10,001 to 12,500 at `c480fac`, and 20,001 to 20,900 at `3e45c0d`, **broke no promise**. A node lied in 2,014 of them,
a bank in 701, an operator in 357 and holders in 328. They had 84,481 lies, in all 35 routes and over 1,100 different
fields. The oracle checked 107,542 accepted results, of 23,110 sums, and 11,426 updates went to a further round. That is
only a little more than the hardest planted hole needed, so a hole as rare as that one could still be there.

Two things were seen that the promises allow, and we left them.

- **A forged ledger crashes honest nodes.** They panicked or ran out of memory 575 times, in 22 places. A node may stop
  the service anyway, and a record that cannot be read already stops the others. But the operator gets a stack trace and not a sentence.
  That was a mistake: it is [bug 59](bugs/59-malformed-record.md), and the oracle no longer excuses it.
- **In 9 runs a lying node had banks accept two histories.** No bank with its state accepted both, and none of those forks
  isolated a bank. The oracle counts such an exposure and does not fail on it, since `SECURITY.md` admits it.
  That excuse was too wide. With the narrower one, 2 runs of about 500 in which a node lied showed [bug 109](bugs/109-round-passed-over.md).
  After its mend, seeds 200,000 to 200,329 broke no promise. With the nodes' memory of receipts and their asking switched off, two short runs did not find that hole.
  So the liar got one more lie: it deletes a single receipt just after its confirmation. It now finds the hole at seed 58, after 37 in which a node lies.
  Each new lie makes a seed play another run, so the older seeds on this page no longer show what they did.
- **Seed 300,006 showed [bug 130](bugs/130-forged-links.md).** It was the only one to break a promise among seeds 300,000 to 300,599, and the 305 of the next 500 in which a node lies.
  After its mend, the 241 of seeds 310,000 to 310,399 in which a node lies broke none. These liars never make a node stop through its ledger, so they do not try the handover of [bug 13](bugs/13-invented-or-deleted-receipt.md).

## Plots

[The eighth attack](eighth-attack.md) found holes that need two nodes' keys, or a program that is less careful than the training loop. So the seeds from 400,000,000 on have key holders with their screen, a liar
that makes up rounds with a second node's key or asks for pieces, and banks that name no base, overlap their calls or tighten their terms (`plots.go`). These two lies are written down, and not generated.
The oracle judges what a bank signs and sends: the base and the terms in each header, how often an update is shared, and each piece. It checks the headers in the other seeds too.

## What it does not cover

Only one party lies, so promise 13's all nodes with three holders is left to `lab/liar`. Nothing else fails much: the older simulation has the
disks and the network. Added models, exact sums, drains, restores and the command line are not run. The loop is a port, and can drift from the Python.
The secrecy check sees only whole updates in sums that a client accepted: not a sketch, not the noise, and not a sum that the liar could assemble but never served.
A lying bank cannot encrypt garbage. It mostly fails to keep a changed piece consistent with its claim. A node that trickles bytes is not simulated.

After the split of `round`, at 18e9f1e, all nine planted holes were found again, at seeds from 3 to 1,557. That took 3 minutes with 20 processes.

At `0f121b2`, twelve of the thirteen holes that are now planted were found again, at seeds from 3 to 3,172. The kept order fell to seed 1,890, the claim that does not
survive its encoding to 67, and "nothing has published" to 2,760. **The empty list of nodes was not found** in about a quarter of an hour on six busy cores, when the run's time
ended. We do not know whether that hole has become rarer, or its patch no longer makes a client hang.
