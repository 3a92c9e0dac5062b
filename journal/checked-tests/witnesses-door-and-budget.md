# Changed tests: three witnesses, the door, the budget and the bench's sites

A model that wrote none of these changes compared each test with that of 51b61273, by reading. The tests that moved to `witness` and `orders` were compared function by function.

| test | the change | verdict |
| --- | --- | --- |
| Those that moved from `control` and `daemon` | New names for helpers and constants. | As strict. |
| `TestANodeWhoseCommitmentHasRottedSaysSoAndCarriesOn` | Removed. | Right: it asked for bug 249. Its replacements missed [four faults](../attack-on-the-witnesses.md), which now have tests. |
| `TestAnOrderFromARestoreThatWasMadeAgainStopsNoOtherNode` | With the same first round it now wants a wait. | **Not as strict**, and acceptable. It wrote the same ledger as the test of a kept-back resumption, so only one of the two can pass, and a wait is the safe one. The new test wants the true reason, an end to the wait once that node is stopped, and no wait with a higher first round. An honest cluster can now need an operator there. |
| The two tests of a kept-back resumption, and their honest twin | No longer expected to fail. The test tells node b of the restore. | As strict. `orders.Kept` does that in a real node, and has its own test. |
| `TestANodeThatHandsOverSaysSoAndAccusesNobody` | Split between `witness` and `control`. | As strict. Both checks are there. |
| Three tests in `client` and one in `lab/liar` that lie about a receipt | They lie at `/confirm`, or say that two witnesses are enough. | As strict. The latter is the liar's best answer. |
| `client/network_test.go` | Five nodes behind the proxy, and not three. | As strict, on a larger cluster. |
| The oracles of the liars | Among five nodes, one that is away excuses nothing. | Stricter. For fewer nodes the same. |
| The checks of the deadline in `lab/simulation`, `lab/history` and `lab/promises` | An outage puts off the earliest close. | Stricter. Each only raises a lower bound. |
| Four tests of deadlines in `control` | They also run the loops that take and save readings. | As strict. The times are the same. |
| The tests of bugs 115, 137 and 200 | No longer expected to fail. | As strict. Nothing else changed. |
| `TestFirstMovesOnFromANodeThatFailsOrIsLate` | It hears of late nodes through a `Pace`, and notes each once. | As strict, except that a second report of one node would go unnoticed. |
| The test of bug 120, and `TestBusyModelCannotStarveAnother` | They take their turn through `Work`. | As strict. The sizes, the 50 ms and the limits are the same. |
| `TestBusyGateServesTheLongestWaitFirstWhereverItBegan` | Six banks, and those that pass at one moment may be in any order. | A little less strict. The first and the last must still differ. |
| `TestOnlyABanksOwnAdmittedTicketPassesAShutGate` | Another bank now waits in the line too. | As strict about tickets. It no longer asks that a piece be refused while nobody waits. |
| `TestIdleGateHoldsNobodyForLong` | Removed with the gate. It let 500 banks that send nothing in within 3 s. | **Not as strict.** `TestBanksThatNeverUploadCannotHoldThePlaces` allows 8 s behind 100 such banks. The first bank still waits for nothing. |
| `TestOnlyTwoNodesShutTheGateAndOnlyForAWhile` | Removed with the gate. | **Not replaced** in `door_test.go`. No test there asks that one slow node hold no bank up at another. |
| `TestBusyGateOpensOnceThereIsTimeForAll`, `ingest/outlook_test.go` | Removed. | Acceptable. The code that they tested is gone, and the door has tests of its goodput. |
| The test of probes in `httpapi`, two lies at `begin`, `lab/fault/disk` and `lab/bench` | They follow a changed call, or check more. | As strict, or stricter. |
