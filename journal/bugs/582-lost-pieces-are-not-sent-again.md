# Bug 582: Sites and restarted loops never send lost pieces again

Status: fixed.

An independent tester of the clients found both forms on real processes. Every copy of a receipted update's pieces or key shares was deleted. Its bank was running and had them, and yet the round was still closed 200 s later.

**The cause.** A bank sent them again only from inside one long `fetch`: pieces after 12 s, and shares after 60 s. Flower and FLARE sites wait in calls of 10 s. A loop that had been restarted waited for an open round, and did not fetch at all.

**The fix.** A wait that ends on a closed round sends what the nodes lack before it returns. A site waits 75 s at a time once its round has closed. So does a loop that finds no open round, and has a receipt in the closed one.

`test_a_bank_that_waits_in_short_calls_sends_its_lost_pieces_again` and `test_a_loop_that_has_started_again_sends_its_lost_pieces_again` both fail without it. The tester's scripts pass for a loop's pieces and shares, Flower's pieces and FLARE's shares. CI has no test of the shares' form. A program of one's own still needs a wait of over 60 s for shares.

**The cost** is one question to the nodes when a wait times out on a closed round. Such a call can outlast its wait while it sends pieces.

**The attack** found no fault. With a node paused, a wait of 1 s on a closed round took 3 to 4 s, against 1 to 2 s before.
