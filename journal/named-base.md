# The base of an update, when the caller names none

## The problem

[A bank signs its base](beliefs.md), but only if `--after` gives it. A review ran an update that `--after 0` had refused as stale, without the flag, and got a receipt with no warning.
Yet `submit --round R --weight W FILE` is a stable interface. It must work round after round for a script that sends fresh files, even if that bank never fetches.

## The options

None of these differs in speed enough to measure. Each was judged by what it refuses.

| option | verdict |
| --- | --- |
| require `--after` | The only complete cure. It breaks every script that follows the stable interface |
| take the bank's last fetch as the base | Unsound. One node can make a program lose a round that it has fetched, and then the bank signs a base that it never trained from. It also refuses a bank that never fetches |
| treat no base as `--after R-1` | The signature is the same as today's. But a named base counts only as far as the bank has fetched, so a bank that never fetches is refused in round 2 |
| **`fetch` writes the federation, model and round into the metadata, and `submit` reads them** | Chosen. It travels with the values, so it is right whichever file a program goes back to |
| **remember the base that was named for some values** | Chosen. It costs one small synced file for each call that names a base. It is written before the cluster is asked, so it also covers `round_closed` |
| **note the claim of a call with no base** | Chosen. The round is the caller's word that the update follows the round before, and the claim already signs that. With the note, the bank sits out an earlier round that a node opens afterwards, and a later update with a lag cannot follow this one unseen |
| **say so on standard error** | Chosen, though it protects nothing by itself |
| make `--round` optional | Not done. With neither a round nor a base, nothing at all would show that an update is fresh, so that call stays refused |

No rule can refuse every stale update that names no base, and keep the stable interface. A script that makes its files beforehand sends updates that *are* stale, and must get receipts.
A late trainer makes the same calls with the same bytes. Three narrower rules were turned down on paper for that reason:

| refuse it if | what else that refuses |
| --- | --- |
| the bank has fetched before, but not the round before | a script in which the banks take turns to fetch |
| the file is older than the last result, or is nearer to an older average | a script that makes its files beforehand |
| the federation is no trial | the same scripts, but only once they reach production |

The sum is still exactly that of the updates with receipts. A model of differences has no old scripts to keep, and refuses an update with no base.

## Details that needed care

- **Another federation's or model's metadata** counts as none. A model from a trial is a fair start for a real federation, and its round means nothing there.
- **Metadata that a program carries along** names too old a round. That errs towards a refusal, which names the way out: `--ignore-metadata --after R`. A contradiction with `--after` is refused, since either could be the mistake.
- **A file that another bank fetched.** Scripts often fetch once and hand the file round. `--after` counts only as far as this bank has fetched, which stops a caller from adding its lag to the base. A fetch wrote the metadata, so that counts in full.
- **A round far ahead.** A claim with no base may follow every earlier round. Noting it without a limit would let one node shut a bank out for good, by announcing round one billion. So such a note bars only the 256 rounds before it.
- **Python.** `fetch` returns a subclass of `dict` that knows its round. A program may keep its first dictionary and copy later averages into it, which nothing can see. So the round counts only until this process fetches another for that kit.
  Marking the arrays instead was turned down: NumPy passes a subclass on through arithmetic, so a blend of two rounds would carry one of them.

## The refusal, after all

That left a fresh file with no metadata and no `--after`, which is what Transformers and most other libraries save. The warning stopped nothing, so the interface was changed, and the first option taken.

- `--no-base` keeps the old behaviour for values that are no training, and for the two procedures after a spoiled round and a restore. It overrules neither the metadata nor an earlier call, since a script may give it always.
- Round 1 needs neither flag, because nothing can have published before it.
- The cluster is asked first. So a repeated call still gets `duplicate` with its receipt, and `round_closed` keeps its meaning.
- Go's `Bank.Submit` stays the call with no base. Its caller has chosen it over `SubmitAfter`.
