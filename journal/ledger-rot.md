# Rot in the ledger

## The problem

An independent check of 6ec6afc flipped one bit in the leader's database, so that a round's quorum read 2 instead of 6,
and then restarted the other voters one at a time. Each threw its own sound copy away for the leader's, and the round
published with two banks. Another bit made all five nodes crash at every start, with no sound copy left.

etcd's write-ahead log has checksums, but its database has none. We had relied on comparing hashes at each compaction.
An idle ledger never compacts, and once restarts had spread the damage, the majority was the wrong side.

## Why our own tests missed it

- The simulation replaced etcd by a model that never returns wrong bytes, and did not run the voters at all.
- The campaign's rot changed only ciphertext.
- The one test of rot in the database forced a compaction and restarted nobody, so it tested the mechanism and not the promise.
- The weakness was written down, as a limit in [ledger-voters.md](ledger-voters.md), and never tried.

The campaign now flips bits in live records, anywhere in the database, and in the log, also during a power cut of all
nodes. Two tests flip every used bit of a small database and of a small log.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| A checksum inside each value | It misses a revision, a deletion, a lost page and the database's position in the log. It is also checked too late: etcd tests a transaction's guards against the file, so one voter would refuse what the others apply, and then serve a state that never was. We keep it only for an etcd that somebody else runs. |
| Compare hashes between voters, more often | It needs a majority at the same revision, so it says nothing after an outage or with two voters. Until the comparison, the damage is served. |
| Keep our own checksummed snapshots, and treat the database as a cache | It writes the whole ledger again every few thousand entries, and does not protect a running voter. |
| **Check between etcd's store and its database** | Chosen. etcd lets us hand its store another backend, so this needs no fork. |

## How it works

- Every record gets a checksum over its revision, key and value. It is checked whenever etcd reads the record.
- Every write also writes a **header**, in the same bbolt transaction: the number of records, the sum of their checksums,
  the position in the log, the members and the alarms. So one copy can be judged alone, with no vote.
- etcd only ever starts on a new file, built from checked records and the header. Nothing without a checksum survives a
  restart or a copy. A snapshot from the leader takes the same path, since etcd would install it unchecked.
- A running voter reads its database and log every two seconds, or less often if that would take over 1% of a core.
  One scrub that had to wait used to put the next off for up to a minute, until [a campaign found it](fault-campaigns.md#what-it-found).
- On any damage it stops sending to clients at once, hands over leadership, and recovers as if its disk were empty. The
  process does not exit.

A disk that cannot be read, for lack of file descriptors for instance, used to count as empty. It is now an error, and
the voter says nothing about its log until it can read it.

All cases of the original check now come out right: a flipped quorum, member, revocation and receipt, each with a power
cut and with a rolling restart.

## What we had wrong

- We believed that the write-ahead log was fully checked. A record's type is outside its checksum, and one bit turns a
  vote into an entry whose term is a member's ID. That log would have been the newest. Entries now end at the first whose
  term is impossible.
- The first scrub read the records through etcd, which can return one twice, from its buffer and from the file. The first
  campaign with rot failed on that: a sound voter stopped itself while another was lost for good. The scrub now reads the file.
- The scrub then looked in the log for an entry of some seconds before. Under 6 MB of writes a second, etcd had already
  deleted that file, and sound voters replaced their copies three times in 40 rounds. It now starts at the latest entry.
- bbolt trusts its page numbers, so a flipped one can form a loop. Files at rest are read by a small reader of our own.

## Limits

- A running voter reads through the page cache. Rot beneath a cached page shows once that page is read from the disk again.
- Damage to a page's structure, or to etcd's list of members, can crash a running voter. Its next start mends it.
- A voter with a damaged database has lost its copy. If a majority of voters is damaged at once, the last writes may be gone, and the
  ledger waits for an operator. It goes on only if their write-ahead logs show that a sound voter lacks none, or can continue its database: see [bug 122](bugs/122-no-leader-after-rot.md).
