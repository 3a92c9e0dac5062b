# An independent attack on promises 12 and 13, after the mends

We took in turn the holder of one node's kit, of one operator's, and a bank with all the nodes and three of ten key holders. For each we listed what it can send or sign,
and read the code that receives it. We found no way to make a bank accept a false sum. We found six ways to make a bank sign or send more than it should.

## What was found

Each was carried out against the real client, in memory, and each test failed before its mend. The tests are in `client/lying_nodes_test.go`.
They stop at what the bank sent or what an honest holder gave out, and do not go on to decrypt. Another check attacked the mends, and [got round one](bugs/44-expelled-key.md#the-attack).

| who | what it did | mend |
| --- | --- | --- |
| all nodes | They made up a round as the previous one, so that banks which had trained from different results signed the same hash. It takes a lag, or an abandoned round. [Bug 47](bugs/47-chosen-base.md#the-attack) | The bank refuses any previous round after its base. |
| all nodes, with corrupt holders | They told each attempt another history, and got 11 sketches of one update, where 8 were promised. [Bug 112](bugs/112-sketched-without-end.md) | The bank counts its own encryptions. |
| all nodes | They kept a bank on a key without holders after it had accepted one with them. [Bug 114](bugs/114-kept-from-the-holders.md) | Its consent ends the use of that key. |
| all nodes | They got shares under terms that the bank had since tightened. [Bug 113](bugs/113-kept-shares-with-old-terms.md) | A kept encryption must have the present terms. |
| one node | It held one call up until a second had sent the same values to the next round, and got both claims. [Bug 54](bugs/54-fork-around-an-abandoned-round.md#the-attack) | Each call reads the notes again. |
| one node | It asked for the pieces of an upload that had never left the bank, under a key that an expelled bank held by then. [Bug 44](bugs/44-expelled-key.md#the-attack) | A bank mends only a round in which it has signed. |

One existing test changed. `TestABankTellsTheHoldersWhichRoundItBelievesMasked` had honest nodes tell a bank of a result after its base, and expected shares all the same. That was the first hole.
Its nodes now hide that result, and it expects the same headers as before.

[The generated liars](liars.md#plots) have new seeds for the kinds of hole. With each mend taken out in turn, they found five of the six within 13 seeds.
They do not move a federation to key holders, so they cannot find bug 114.

## What held

All of this is by reading only.

**One node** can sign receipts, acks, vouchers, partial sums and testimony, write anything to the ledger, and answer any call.

- The newest peer calls give hashes of results and of final sums, and digests of receipts. Only nodes may make them, and a node can read the pieces anyway. A sum that is added again must have the ledger's hash,
  which a node can forge, but a bank takes only the hashes that two nodes have vouched for.
- A resend signs no claim, and offers only the shares of the upload that has the receipt.
- A claim names its federation or model, key, round, weight, terms and belief. The flag for `among` shares a byte with the largest portion, but no message can be read both ways.
- An order that was kept back counts for a bank only on the word of two nodes.

**One operator** can sign any order.

- Honest nodes take an order only at the very moment that it names, so it cannot reach back into an open round.
- An order to resume does nothing unless the nodes wait for one. Its confirmation is signed by the authority, and names the first round and the key.
- A key with other parameters or holders than the bank's own copy fails at the bank, which decrypts with its own.
- New terms take two names and each bank's consent, an added model cannot start with weaker ones, and weights stay within the largest portion.

**A bank with all the nodes and three holders** can also sign headers and pledges, and forge any manifest.

- A pledge is kept for a round and a model, whatever the key, and names the whole hash of each header. A header for another model, or with a colliding nonce, gets no second set.
- A holder's sum does not name the model. To use that takes a quorum of dishonest banks, and the sum would have no honest bank in it.
- A holder pledges in only one of two rounds if a bank believes the first masked, in whichever order nodes play them. Records that it deletes leave a mark first.
- Where both keys have holders, the same values go to a second key of one round only if the holders have signed that the first sum lacks them.

## Not mended, and not run

- **Values are recognised by their bytes.** After a new shape that only reorders the tensors, a program could send an abandoned round's update again. It takes an operator's order as well as lying nodes,
  and shows no more than [bug 55](bugs/55-absence-shows-a-step.md) does.
- **A confirmation names its restore only by the first round.** A second restore that is given the same first round could use the old file. Banks that have used the newer key refuse the older.
- What the README lists for bugs 20, 47 and 55 still breaks promise 13.

Another check judged the first two, by reading, and lists neither as a bug of its own. A shape's tensors are always sorted by name, so no order can merely reorder them: the bank's program would have to rename its own.
A shape with more or fewer tensors gives nearly the same update, which is bug 55, and is listed. The second needs the nodes' administrators to use one first round twice, which [the guide](../docs/administration.md#restore) forbids.

We did not judge the lattice arguments, the Python package, joining, or the ledger's recovery, and ran no restore or override.
