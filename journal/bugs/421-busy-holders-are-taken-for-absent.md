# Bug 421: Busy key holders are taken for absent

Status: fixed.

An independent tester of overload found it (stress 2).

A holder was away if it had not polled for a second, though it was still downloading its calls. Every screening then began again, and 80 banks got almost no receipts.
A holder now has time to download what it was sent, and each answer counts as a sign of life. A node screens four uploads at once, and others wait or get `overloaded`.

The test is `TestAHolderThatIsDownloadingItsCallsIsNotAway`. The cost is that a holder which dies amid its calls counts as present for up to 30 s. What the limit costs distant holders was not measured.
