# Bug 437: One node shows an abandoned round as published

Status: partly fixed.

**Who found it.** The second attack, by a model, which left it as a limit. It is K7 in the list of known bugs.

**How it showed.** A compromised node keeps a round that two nodes have signed from publishing, until an operator abandons it. It then shows the manifest to some banks, which accept it. The others are told `abandoned`.

**The cause.** The vouchers are signed before the publication, and a bank took them for proof of it.

**The fix.** A reader takes "published", "not published" and "abandoned" [from two nodes](../two-words.md). An honest node passes over a record that calls a round published against the head or a signed order.
Nor does it call a round abandoned that it saw published, if the liar sets the ledger back and files an order that it had kept. It answers `unavailable`.

**What is left.** That last defence is a node's memory of its last published round. So a forger can still fork in two ways.
It lets the round publish, and sets the ledger back in the moment between an honest node's answer to a bank and that node's noting it. Or all banks of the next round name no base, so that it publishes, and the memory moves on.
`TestARoundThatWasFetchedIsNotCalledAbandonedAfterTheNext` shows the second, and is expected to fail.

**The tests** are `TestOneNodeCannotShowARoundThatDidNotPublish` and `TestARoundThatWasFetchedIsNotCalledAbandoned`.
The impostor in `lab/liar` was the only node that its bank could reach. It now has an accomplice that says the same, so that its forgeries still meet the checks that they are meant for.

**The cost** is one more call in each fetch.
