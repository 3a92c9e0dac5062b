# Bug 649: Flower's server gets the words of an error outside the mod

Status: fixed.

An independent tester of the clients found it at 52238234. An app read a bad cell in its lifespan, or as it was imported, and the server's log had the customer's name.

**The cause.** Flower runs both outside all mods, and sends the text of any error.

**The fix.** In the process `flwr-clientapp`, importing `sealedsum.flower` makes every error reply lose its words, unless the mod has made that error.

**The test.** `test_flower_sends_no_words_of_an_error_outside_the_mod`. The tester's script passed with a real SuperNode, for both places.

**What it cost.** It wraps the constructor of Flower's `Error`. An error from before that import still has its words, since no code of ours has run by then.

**The attack.** None has been made yet.
