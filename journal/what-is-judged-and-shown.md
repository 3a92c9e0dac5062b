# What a node judges, and what a bank is shown

An independent check of 69fb31e found that one bank could stop every round, and could read another's small or sparse update. It also
found several smaller faults. This entry has their causes, the mends, and why we had not seen them. Nothing here was timed. Where an
option is called rejected, it was rejected by reasoning and not built.

## A node judged one thing and stored another

A claim arrives as JSON, where a quorum is 64 bits. The ledger keeps four bytes and reads back 31 bits. A bank that signed a quorum
of -1 got its receipt, every replica then read a receipt whose signature did not match, and the status blamed a node.

A range check on the terms would have mended that one field. Instead `Commit` now encodes the receipt, parses it again, and judges and
stores what came back. That covers whichever field is added next. It costs one more encoding and parsing for each receipt.

We then read every other record. An order is signed and stored as text. Complaints, reports and rounds are JSON both ways. A key sum's
seat is checked before it is cut to a byte. None had the fault, and `FuzzSignedOrder` now follows an order into the next round's record.

**Why it was missed.** `FuzzClaim` changed a signed claim, so nearly every input died at the signature, and it never asked what a
bank may *sign*. `FuzzReceipt` went from bytes to bytes, and never started from a value that the bytes cannot hold. The attacks in
`lab/liar` were mostly by nodes and operators. The new fuzz targets sign whatever they are given.

## Banks were shown each other's fingerprints

Any bank could ask for `detail=full`. When fingerprints went into the manifest they were checksums of ciphertext that nobody but its
sender could have made. With [a key for each upload](one-time-keys.md), derived from the shared secret and a public nonce, another
bank can make it too. Every value computed from one upload is then a leak.

Refusing the query stops the attack that was reported. Going through everything else by that rule found three more:

| where | what a bank got | mend |
| --- | --- | --- |
| the short manifest | the unsalted hash of all digests and fingerprints. With three banks, a guess at one update and the average give a guess at all, and this hash confirmed it | a salt that only full manifests have |
| `/readyz`, which needs no certificate | after a failed write, the file's name, which is the hash of some bank's piece | the hash is left out |
| asking for acks again | the same answer for another's piece as for none, but only after reading it from the disk. Found by reading; we did not time it | once a round's nonces are published, the node does not look |

The first two fail `TestABankGetsNothingThatIsComputedFromAnothersUpload` without their mends.

For the salt we rejected a random field in each piece's header, which changes every bank's code, and the banks' own signatures, which
the nodes of other groups never see. All replicas must agree on it, so it is in the round's record. Rules are pure and cannot draw a
number, so it is a hash of the nodes' ack keys, which are random and which banks are never told. A node that lies could choose a weak
salt, but a node and a bank can read every upload anyway.

The exact sum's hash and fingerprint stay in every manifest, because vouchers cover them. SECURITY.md says what they can give away.

**Why it was missed.** The argument for `compact` has only nodes as its attacker, and the [first review](security-review.md) left the
lattice argument out. The rule in the code was "no ciphertext", and a fingerprint did not look like ciphertext. `TestAccess` asked who
may call each route, and never what the answer holds. The new test plants an upload and searches every answer for its traces.

## One revision, two views

A view judged a partial report once, when it read it, by the clock and the revocations of that moment. So a node that had watched
went on counting a report which a node that had just started left out. The check found this by reading, and
`TestWatchersAndNewcomersAgreeOnPartialReports` now shows it for both expiry and revocation.

Our first plan was to judge expiry by the round's opening, as for receipts, which needs no clock. But a node can backdate that, and
SECURITY.md promises that an expired node's key is of no use. Letting reports from before a revocation stand was rejected too, since a
node can rewrite an order to move its revision. So a view now keeps every report that its node signed, which never changes, and asks at
each use whether the certificate still counts. That is the one place where package `rules` reads the clock. Two nodes can still differ
by as much as their clocks do. A node whose report has lapsed sees that, and reports again under its new certificate.

## Limits that held only one caller at a time

- **Complaints** were guarded by the head and did not change it, so any number could commit against one view: 43 of 60 did, where the
  limit is 16. Sixteen numbered keys would do, but need a rule for reusing a revoked bank's. A complaint now rewrites the head, at most
  16 times a round.
- **Stragglers** were counted for whichever round was last probed, so a probe for an old round wiped the count. It now only moves forward.

Their tests had played honest callers, one after another.

## Wrong answers the second time

A repeated order changed nothing, as promised, but its answer was worked out from the repeat, and so named too late a round. The same
held for caps, settings, terms and shapes as for the rotation that was reported. The test had repeated each order at once, before
another round could open. An added model asked for a round's key before it asked whether the bank already had its receipt. No test had
combined an added model, a rotation and a repeat.

`deal --add a --add b` dropped `a`, because the flag parser keeps the last value. So did every other flag, and `revoke` with two serial
numbers is the dangerous case. `--add` now takes several, and any flag that takes one value refuses two different ones.

## Measuring the store

With several models and a disk that is nearly full, an upload walked the whole store while holding a mutex that all uploads needed. Keeping a running
count would touch every write and deletion. The walk now runs in the background, and uploads use its last result. Until there is one,
each model counts as empty, so a model can overshoot its share by what arrives during one walk.
