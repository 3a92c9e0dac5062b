# A restore makes a state

**The problem.** A restore gave the lost orders again, one by one. Reverts and pins name rounds and snapshots, and those
were lost with them. Testers showed five wrong outcomes: bugs [593](bugs/593-a-restore-drops-a-revert-to-its-last-round.md)
and [594](bugs/594-a-restore-replays-reverts-and-pins.md). The rules lay in the command's own files, where only whole clusters could test them.

**The choice.** `intent.Meant` is pure, and gives the state. Package `restore` makes it and reads it back, for the
restore and for its rehearsal.

- **The base** is the backup's last round from which the model descended after the last lost revert. If any revert is
  lost, the restore reverts, even to the backup's own base. A bank may hold a lost round that was discarded, and nodes
  cannot tell it from a good one.
- **A pin** is worked out afresh from the snapshots that the backup has. The base's pin is never freed.
- **Members and settings** are each one's last value.

**Options for the way to the members and the settings.**

1. *One order for each last value, tried until none is refused.* It can get stuck. With a tight total weight and no bank to spare,
   operators lower one cap, enrol a bank, and suspend the first. Neither of the two last values passes alone. A new key
   that was planned for a roster in between is another such case. And of two kits, the one that has seen less would undo
   the other's orders, since a last value does not say which is later.
2. *The operators' own steps.* They have passed once in that sequence, they name no round, and what one kit has seen is
   a beginning of what the other has. This was chosen. So for these two the restore still repeats orders, and the state is
   what it checks them against.

The first option was rejected by reasoning, and was not built.

**Options for a revert to the latest round.** A new field in the order, or a manifest whose `reverted_to` is the round
before, would be refused by every program of 0.1.0 for good. Neither is needed. The policy can tell from the numbers that
rounds were lost, and the rule binds only new receipts, so no published round is read differently.

**A wrong guess.** It first seemed that the order to resume could simply clear the proposals. A chain of 0.1.0 may have
used one after that, and would no longer verify. So only new orders are refused.

**The test.** `TestRandomRestores` plays rounds, reverts, pins, caps, settings, keys, shapes, backups and restores with two
operators, against a model that knows only each round's parent. Its nodes, banks and key holders are the real ones, in memory. Its backup is a copy of their
disks and ledger, so the backup's own format is left to the scripts of `TestRecovery`.
Seeds 0 to 999 passed at 79582289, and 12 seeds after the later fixes. Of four faults that were put in by hand, the four seeds that CI plays caught three. The fourth was a revert that had
been taken back, so package `intent` has a test of its own with 2,000 seeds. The older scripts on backups passed with two operators too.
