# Changed tests: the bank's command and the authority

An independent check read each change to an existing test. It ran only what is said here.

| test | the change | verdict |
| --- | --- | --- |
| `TestEverySensibleRequestIsMet` | left out a bound of 4,000 with a weight of 2^32 | The old case needed an error above 1e-3, against promise 6. But leaving it out lost all heavy weights at that bound, so it is now asked with a weight of a billion. That passes. |
| `TestAToleranceNearThatOfFloat32IsMet` | a weight of 40 million, not 50 | Lighter, and rightly: the old plan had no room for the rounding of its input. Bug 29 records the cost. |
| `TestRefusalsExplain`, the script `usage` | other figures in advice | As strict. They follow from bug 29, and are still matched exactly. |
| `TestWhatIsRefusedWithoutACluster`, `TestBadValuesAreRefusedSoonEvenInAnOutage` | `unavailable` for a length or a bound, with no cluster | The old ones asserted bug 38. `TestBadValuesAreRefusedAndNothingIsSent` keeps the refusal with a cluster, so together they are as strict. |
| `TestAKitNeverGoesBack` | a restored authority's next key is taken | The old one asserted bug 22. A clash of numbers is still refused. Its sleep of 2 ms is now a wait for the clock to pass the last key's number. |
| the scripts `encrypted-kit` and `read-only-kit` | any number in a key file's name | As strict, since each kit has just one offered key there. |
| the script `repeats` | also deletes the seal key | As strict. A lost key file now comes back, which has a test of its own. |
| the scripts `deploy` and `authority` | fingerprints are given, and one more case | Stricter. The old `deploy` asserted bug 49. |
| `TestFloat64UpdatesKeepTheTolerance`, `TestWithNoToleranceGivenEveryBoundKeepsPromiseSix` | a refusal no longer passes | Stricter. |
| `TestSilentConnectionsWithNoKitKeepNoBankOut` | a test of the limit alone, with no node | **Weaker**: it passed whether or not the banks' port had the limit. `TestTheBanksPortMakesRoomWhenItIsFull` closes that gap, and fails with the limit taken off. It skips itself on a machine that cannot fill the port in five seconds. |
| `TestConnectionsWithNoKitCannotUseUpANodesFiles` | counts open files, with no limit of time | It checks the cause itself. On a slow machine connections end by age first, so it can pass without showing anything. |
| `TestACallLeavesAConnectionWhosePacketsAreDropped` | checks the error, not the time | It fails without the fix. It would let any wait below a minute pass. |
| the script `commands-at-once-lose-nothing` | 10 and 20 tries, not 40 and 60 | Fewer chances to meet a race. The shorter script was seen to fail without the fix, by its author only. |

## Changed by this check, and not yet checked by another

- `TestAKitNeverGoesBack` wanted a bank to refuse a renewal from an authority that has lost a key. That refusal was part of bug 22. It now wants the certificate taken and every key file unchanged,
  and still wants an older key that is new to the bank refused.
- `TestARevokedNodeCannotSecondALiarsKey` wanted certain words in an error within one second, and so raced a clock. It now asks again while the error is `unavailable` with other words. Any other outcome fails at once.
