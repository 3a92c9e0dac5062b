# Sums that are for the rows given, and have every bank

Three things went wrong with default settings, all found by independent testers (models).

1. A notebook cell that was run again on rows of 999 gave the old mean of 10. `_sums.send` took `duplicate` for success.
2. A statistics model inherited a quorum of three quarters. A late bank was left out, all got 30 for 1,030, and only that bank was warned.
3. Two sums by `submit` of the same counts, with one bank in only one, showed that bank's count.

## Is the receipt for these values?

| option | verdict |
| --- | --- |
| A note in Python of each answer's digest | Not built. After a lost state folder and one failed attempt, the note would name values that the receipt is not for |
| Refuse any second answer before sending | Not built. It refuses corrected rows after an attempt that sent nothing |
| **Ask the client's own notes** | It already keeps, before a claim leaves, the keyed hash of the values with the upload's nonce, and the receipt has that nonce |

So `duplicate` now has `same_values`, which is true only on that evidence. It needs no new file, and works for answers from before the upgrade.
The notes cover 256 rounds. Beyond those, or from another state folder, a repeated call is refused even if its rows are the same.

## The quorum

`model add` and `dev up` give a summed model the whole roster as its quorum, and as its terms. With the setting alone, one operator could
lower it again, suspend a bank, and read the difference. The cost is that a bank which leaves needs new terms or a new model.

A lower quorum can still be asked for, and a bank that is enrolled later leaves the quorum below the roster. For those cases `Statistics`
raises `MissingBanks` at every bank. A log line and an attribute alone were rejected, since the total would still be used.

The first guess was that a bank can work out the roster. It cannot: it has only the hash of the genesis. So a node lists the roster in a published
round's description. Nodes do not know that a model is summed, and do so for any round that lacks a bank and in which every bank weighs 1.
A fetch of a sum costs one more request. A node that lies can hide an absent bank only within the quorum that the banks have signed.

## Repeated numbers

| option | verdict |
| --- | --- |
| Sign every update for the first sum's banks, as `Statistics` does | Not built. It stops the second round of every summed model with a lower quorum, even on new numbers |
| **Do so for an update that repeats an earlier one** | The client already knows its own repeats. It does not see numbers that repeat in part, which the default quorum covers |

The first version lost its protection on a retry, because the note of a new offer deleted the earlier one. That note now stays.
It also refused a bank that had nothing to report twice. Zeros hide nobody in either sum, so an update of only zeros is exempt.

## The tree example

Its settings and the names of its columns are in the first question's name. Plain arrays have no names, and refusing them would have broken every
program that uses the example. For those it compares each column's means by label with the other banks', and refuses a cycle of columns that each fit
another four times better. That is a guess, which misses columns that look alike. Names are exact.
