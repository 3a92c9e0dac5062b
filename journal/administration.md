# Changing a running federation

These choices were weighed on paper and then tested. Nothing here was a question of speed, so there are no timings.

## Revocation and the quorum

Every other change that would put a quorum out of reach is refused. For a revocation there were three options:

- **Refuse it too.** Then a federation at its quorum cannot shut out a thief.
- **Abandon the open round in the same transaction.** That throws away receipts as a side effect.
- **Carry it out, and say so**, in the answer and in the status; and open no round that could not close. We chose this.

The open round should stop waiting for the revoked bank. Lowering its count of banks is wrong: a receipt does not change
the head, which guards the revocation, so the bank's receipt can commit just before it. The round would then close one
bank early and refuse an honest one. The round lists who is barred instead, and the count is worked out when needed.

## How soon is "at once"

A linearizable read for each request would put the ledger in the path of every piece and download, and stop reads of
published rounds when it has no majority. So each node checks each request against its own view, which is enough because a
revocation is never undone, and the command waits until the nodes have that revision. Orders check again inside their
transaction. The price is that a node which is cut off serves published aggregates to a revoked bank until it hears.

etcd asks only who signed a certificate, and only at the handshake. A revoked node could have gone on rewriting receipts
through the ledger's own ports. The voter now remembers each connection's certificate, and hangs up.

The access table found one thing: a ping skipped the roster, so as to wait for nothing, and skipped revocations with it.

## When a drained node may go

The first idea was to wait until every node reports nothing unfinished at a recent revision. Under load there is always
something unfinished in some round, and "nothing" from a node that has not yet seen its new shards is true and useless.

So a node says what it *has*: its whole shards, and the set of usable nodes for which its archive was complete. The rule
compares that with the placement inside the removing transaction. An old answer can only delay a removal, and rounds that
opened after the drain do not matter.

## Restore

- **An etcd snapshot** would not work with an existing etcd cluster, ties a backup to the old voters, and brings back an
  open round whose pieces are gone. A backup is read through the API instead, and a restore is a genesis with a past.
- **Uploading the files to a running cluster** needs a route by which an operator writes results. Instead each founder takes
  its share from the backup before it first starts; placement is a pure function, so they agree without talking.
- **A restored cluster opens no round by itself.** The backup may predate a revocation and its rotation, and a round under
  the old key would be readable by the bank that was expelled.
- **The first round cannot be checked.** We thought of enforcing a bound from the cadence, but rounds that follow each other
  with no pause have none, and a check that sometimes applies invites trust. It is demanded, and must exceed what the backup knows.
- Kits dealt for a restore carry no settings, so a forgotten `restore` cannot start the same key again at round 1.
