# Migrating what 3bbdef7 stored

**The problem.** A review of operations gave today's programs a federation that 3bbdef7 had made. Its kits, authority, data folders and backup were all refused,
and the refusals advised releases that do not exist. No running program was to gain code for old formats, and no check of a bank was to be weakened.

## What differs

| what | 3bbdef7 | today | what follows |
| --- | --- | --- | --- |
| the terms in JSON | `largest_share` | `largest_portion` | unless it is 0, the genesis has another hash. So has every order, since they chain from it, and the running hash of the notices. Banks' consents and receipts name the old one |
| a manifest | `SSM4`; each bank's name, weight and nonce together | `SSM5`; all names, all weights, all nonces | the list's hash is in the statement, so every voucher is void, and every hash that a bank or a later manifest keeps |
| a round in the ledger | `placement` | `result_replicas`, and the hashes of the manifest's lists | not signed |
| an order to resume | alone | with the authority's confirmation | the old one is not valid |
| a backup's index | format 1 | format 5, under a checksum | not signed |
| a bank's choices | in `federation.json` | in `choices.json` | moved |
| the ledger's files | data 1 | data 4 | not read |
| a plan's check | the error is within the tolerance | within that less float32's rounding, and within 1e-3 | from reading only: a key with a coarser plan would not open. The migration does not look for this |

Keys, certificates, ciphertext, the encoding of a manifest's statement and that of a bank's records are the same.

## The options

None was timed, since the choice is not one of speed. Only the last was built.

1. **Read both formats in every program.** That keeps every signature, and leaves two readings of signed data in each bank for good.
2. **Convert the data folders.** It would keep the open round's receipts only if every bank and node signed them again, and needs a reader of the old ledger's files.
   The old program already has one, in `backup`.
3. **One command with all the kits.** It is the least code, but gathers every private key in one place.
4. **Convert a backup, one signer at a time, and restore it.** The conversion is a pure function of the old signed records, so each member checks those and gets the same hashes.
   The new signatures gather in `migration.json`, which has nothing of a round that a bank could not fetch. A bank replaces a hash in its state only with the conversion of that very manifest.

Old orders are checked by today's own rules, through a verifier that swaps the converted text for the signed one. Old vouchers need no such help, since the statement is written as before.
Only an order's own operator signs it again. Any node that is not revoked may vouch again, because the first vouchers' nodes may be gone. Such a voucher says less than an ordinary one:
the node has checked that two nodes vouched for these results, and has not summed them itself. The finished backup is audited as a restore would audit it.

## A wrong guess

"Keys did not change, so added models carry over." The first fixture with added models and a largest portion of 60% converted, passed its audit and was restored. Then a bank's fetch failed with
"the parameters of round 1 are not those of its key". A shape's key is derived from the hash of the order that gave it, so a new hash is a new key, and the old ciphertext cannot be read.
Such a federation is now refused before anything is signed. With no largest portion the orders keep their hashes, and added models carry over. That is tested.

## Data folders, holders and restores

The first form needed a backup from the old program, and refused key holders and restored federations.

- **Data folders.** The database's own checksums had not changed, so today's reader opens it. `sealedsumd migrate` gathers the newest ledger and the sound files of each node into a backup of format 1, and the one conversion follows.
  It does not replay the write-ahead log. If only that has an order, or a node has a manifest that no database knows, it says so and writes no index. It is in the node's program, so that a bank's links no etcd.
- **Key holders.** We had guessed that their signed sums name the manifest's list. They name a list of their own, which is written as before, so they still hold. A holder's `votes` are only renamed to `pledges`.
- **Restores.** The authority confirms each old one first, and that goes into the order's text, which its operator signs again. Every later order then has a new hash.
- **A model whose key would change** can be left out, by an order to remove it, so it no longer costs the whole federation.
- The check that a node has no round beyond the backup had looked for added models in the wrong folder, and so never found any.

## What is left

- **Those models' rounds.** An order could name the hash from which its key derives. That is a change to the running programs, and would let an operator give two models one key.
- **Banks' consents** where the genesis changes. Each bank could sign its old entries again from its receipts, but that takes a second trip to every bank. Until then an audit calls those rounds unproven.
- **The open round.** No backup holds its receipts. The command used to count them and succeed. It now refuses without `--give-up-receipts`.
- Encrypted kits and `--state-dir` were converted once by hand, and have no test. The standard profile, the screen and a restore onto other nodes have not been tried.

The fixtures were recorded by the functions of `releases_record_test.go` and `releases_history_test.go`, copied into a checkout of 3bbdef7 and fitted to its client.
