# Key holders

**Since then:** The screen has become [an option](optional-screen.md), and is off by default.

## The problem

With the shared secret, one stolen kit and one node open every upload. And nobody can look inside an upload, so one bank
can set the whole model, or spoil every round, without being named.

The compact profile already gives each upload its own key. So the bank can draw that key at random and share it among
holders, who open only the sum of a round's keys. The arithmetic had been prototyped. The protocol and its recovery had not.
[docs/holders.md](../docs/holders.md) describes what was built; this file says why.

## Seven answer, but four shares make a key

The first design shared each key so that 7 of 10 shares open it, and let banks find a holder that lies by the check slots:
a wrong key sum fails them, so try another seven. That is unsound. The check slots are 4 linear conditions for each
ciphertext on a key of 4,096 unknowns. Up to 1,023 ciphertexts, a holder can solve for a change to its sum that leaves every
check slot as it was and turns the values into garbage. With exactly seven sums there is nothing else to compare it with, and the
bank would accept a wrong average. `TestCheckSlotsAloneDoNotExposeAWrongKeySum` does this for a small model.

So the votes and the shares have different thresholds. Seven holders must vote and answer, and the shares lie on a
polynomial that any four determine. A bank takes a key sum only if seven holders' sums lie on one such polynomial. Four of
those are honest, so it is the right one. This is the usual arrangement for `n = 3f + 1`.

It costs nothing against the stated adversary. Four holders with lying nodes could already read an update, by voting for two
sets, and holders without a node never see a ciphertext. It does cost something afterwards: four stolen holder keys, not seven, open
an upload that somebody has recorded.

## A holder checks its own share

The first design found inconsistent shares by comparing the holders' sketches. That cannot tell a bad bank from a bad holder,
and a holder that was away could not check its share later. Now the bank's signed header has the hash of each share, and
two random linear combinations of each, with coefficients drawn from those hashes. Anybody can see that the combinations lie on one
polynomial, and each holder checks its own share alone. This is the hash-based verifiable sharing of Shoup and Smart, and of
Atapoor, Baghery, Cozzo and Pedersen. It gives away two more linear functions of the key, beside the sketch's 408.

## Where the shares live

| option | against it |
| --- | --- |
| one more piece on the nodes | Pieces are let go once a partial sum covers them, so it needs its own rules for acks, repair, drains and deletion. |
| in the ledger | 330 kB a bank is 100 MB a round for 300 banks. |
| **on the holders' disks** | A holder that was away must get its share from the others. |

A holder syncs its share before it answers. The shares of those who did not answer, still sealed, go to all who did. So a receipt
means seven disks, where a piece has two, and nodes keep nothing at all.

A cheat can give a bad share to a holder that is away, and two cheats could so disable more holders than a round can spare.
The first design kept a list in the ledger of the holders that have checked everything. With groups of banks, that would be one
record that every receipt contends for. Instead each holder counts the holders for which it keeps a share that has not been
delivered and found good, and passes no upload that would make them more than three.

## Nothing new in a receipt

An upload's nonce is the start of the hash of its header. The pieces, the bank's signed claim, the receipt and the manifest
already carry the nonce, so they bind the shares with no change, and a federation without holders pays nothing. The shares are
made before the first ciphertext, and do not depend on how a node says to cut the update. That matters: if the challenge depended on
the pieces' hashes, a node could get a new sketch of one key by each new cut, and eleven sketches solve a key. Votes cover whole hashes,
so a collision of two nonces, which costs 2^48 hashes, could stall a round and could not reveal anything.

## The holders are part of the key

The banks' key file names the holders and their public keys. So a bank's kit pins them, no operator can change or drop them, and
replacing a holder is the rotation that already exists. A holder needs no copy: each bank's header names the public half of its key
file by hash, and its shares are good for nothing else.

Holders check banks' certificates and not the roster. Lying nodes could hide a revocation from a holder anyway, and the claim already
lets any bank collude.

## The check slots are looser with holders

The screen's check sums cannot see a value that hides in the rounding of 4,888 check slots, which is about four times the error
bound. With the usual limit, a cheat could pass the screen and still make every bank refuse the round. With holders the limit was at first a
thirty-second of the bound. Since [the review](key-holders-review.md) it allows for what every bank in the round could hide.

## Five sketch, not ten

A holder's sketch of 5 million parameters took 89 to 105 ms on a busy machine, over half of it in the inverse transform. At 10,000 banks in two
minutes that is about 8 cores, if every holder sketches every upload. At first they did, and a verdict needed seven agreeing parts. But any one holder can
already help a cheat, by telling it the challenge, or frame a bank, by saying that its share is bad. So seven bought nothing. Now the five least busy holders
sketch, while the replicas sketch the pieces. That costs one more round trip, and halves the holders' work.

## Measured

`workloads/holders.toml` ran twice on one machine of 32 cores, with all ten holders, the six nodes and the banks on it. Each time the same workload ran beside it with
the shared secret, no cheats and no faults. Both runs passed every check, and all ten cheating uploads were refused. An upload was 16.14 MB with its envelope.

The machine was busy with other work, with a load of 30 to 50 in the first run and of 110 to 190 in the second. So these show the order of the cost, and no more.
The waits are in seconds, for the slowest 1% of banks, in rounds 1, 2 and 3. Round 2 kills three holders, and round 3 pauses three at the close.

| | receipt wait | close to publication | added wait |
| --- | --- | --- | --- |
| holders, when all ten sketched (b75e72c) | 0.36, 0.42, 0.54 | 0.87, 0.20, 0.39 | 4.05, 1.81, 1.59 |
| the shared secret beside it | 0.06, 0.37, 0.15 | 0.11, 0.10, 0.17 | 1.26, 1.03, 2.54 |
| holders (487b871) | 0.54, 2.06, 0.99 | 0.43, 0.46, 2.23 | 5.88, 4.70, 6.82 |
| the shared secret beside it | 0.33, 1.58, 0.86 | 0.27, 0.30, 0.65 | 3.41, 5.04, 5.74 |

We wanted each wait to be at most 1 s longer, or 3 s in a round with faults. The receipt wait met that in every round. The added wait missed it in the first round of both
runs, by being 2.8 s and 2.5 s longer. Most of that came after the publication, and we did not find out why. Nodes used a third more CPU, some of which was for the faults.

With 2,000 banks of 100,000 parameters on nine nodes, 83 uploads arrived each second, as they would from 10,000 banks in two minutes. Every honest bank was in, with a receipt
wait of 0.48 to 0.61 s, through kills of holders and of a node. That tests the calls and the syncs at that rate, but not the sketches of a large model.
