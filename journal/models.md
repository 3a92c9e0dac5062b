# Several models, and new shapes

## The problem

The model's shape was in every kit and in the key, so a new layer or a second model took a new cluster and new kits for every bank.
Three things constrain a remedy. The operator who adds a model has no secret. That operator must not be able to weaken anything by
it. And nothing that is signed for one model may count in another.

## How a model lives on a node

Only the third option was built, so the first two have no figures.

| option | why not |
| --- | --- |
| A model's name in every record, rule, file name and message | It touches nearly every function, and each later feature would have to remember the name |
| A view for each model that also follows the first model's head and chain of orders | Every transaction would be guarded by two heads, so the models' steps would abort each other. An order names the round that it applies from, which differs in each model |
| **A whole second instance, with its own keys in etcd, its own folder and its own chain of orders** | chosen |

The rules, the folding and the repair of files do not know that there are several models. Four small adapters do: a prefix on the
ledger's keys, on the store's folders, on the API's paths, and on the purpose of every signature. The last makes signatures of one model
worthless in another by construction, including kinds of signature that are added later. The hash of the order that adds a model takes the
place of the genesis.

Only the first model watches the nodes. The others copy its list of nodes into their heads, which carries restarts, marks and drains
across without probes of their own.

The price of separate chains is that a revocation is one order for each model, and these are not atomic. Nodes check every call against
the first model's revocations, so the holder is shut out by the first order, and the status warns of a model that lacks its own. Rosters
are separate too, which lets a bank take part in only some models.

## Keys

A key's id used to be derived from the secret, which the operator lacks. Having a bank announce the id would have made one bank's word
decide the key. Instead the id is the start of the order's hash, and the model's secret is derived from the banks' secret and that hash.
The whole plan is in the order, because planning uses floating point and two machines might not agree to the last bit.

A sound plan can still be a bad one. So a bank holds the bound, the tolerance and the profile to those of its own key, unless it has
accepted other limits for that model. A new shape is the same order without a new name, and to the nodes it is just a new key.

## Measured

All on one 32-core machine that was very busy with other work, with three nodes, and one run each unless two figures are given.

| what | result |
| --- | --- |
| processor time of three idle nodes in 20 s, with 1 model | 3.2 s and 3.5 s |
| the same with 8 models | 3.1 s and 3.9 s |
| memory of an idle node, with 1 model and with 8 | 43 to 44 MB, and 48 to 51 MB |
| a round of 3 banks and 100,000 parameters, from the first command to the average, alone | 0.21 to 0.32 s |
| the same while 24 banks upload 28 MB each to another model, four rounds in 15 s | 0.3 to 2.3 s; all 12 rounds published. The banks ran on the same processors |
| the same after another model has filled disks with about 180 MB of room, and 17 of its 24 banks were refused | 0.12 to 0.19 s, against 0.11 to 0.16 s before; no node was marked down |
| pieces served in 30 simulated seconds to 2,000 banks of one model and 100 of another | 1,220 and 1,196 |

Two campaigns have the same banks train a second model that changes its shape every third round. One had 13 random faults in 14 rounds,
and the other drained two nodes amid 6 faults in 37 rounds. Neither broke a promise. The simulation runs one model only.

## What went wrong

- **The first drain with two models never ended.** A node proves that it has read its files since the order to drain by the length of the
  chain at the time of reading. An added model compared its own short chain with a place in the first model's. The copy of the list of
  nodes now carries the first model's count.
- **The test of fairness found a stall that one model has too.** A piece that waits for memory holds a turn, and a slow piece that holds
  memory needed a turn to finish. With memory full of slow senders, both waited 4 s for a timeout: 576 pieces were served where 2,400 would
  fit. A slow piece now finishes without a turn while others wait for memory, and 2,416 are served.
- **A model's full disk would have marked the node down for all.** A refusal for lack of room counted as a failed write. A model that has
  used up its share is now refused without that.
