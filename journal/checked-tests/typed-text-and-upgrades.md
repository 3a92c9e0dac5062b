# Changed tests: typed text, damaged indexes and upgrades

| test | change | why |
| --- | --- | --- |
| `TestBanksComeFromASpreadsheetAndRequestsFromAFolder` | `2e6` became `2e-6`; a short row now fails for its missing cap, and a long one for its number of fields; another wording for the column `weight` | Whole numbers in a spreadsheet's notation and rows without their empty last cells are now read |
| `TestACorruptIndexIsWrittenAgain` | no longer expected to fail; it has rounds, another cluster and pruning | Bug 585 is fixed |
| `TestRollingUpgradeUnderLoad` | its earlier build is commit af253987, and not be12c78c | Commit be12c78c speaks protocol 16, which is now refused. `TestUpgradeFromProtocol16BetweenTwoRounds` is new |

## The verdict

Another model, which wrote none of this, read the diffs. The first two tests are as strict as before, or stricter.

`TestRollingUpgradeUnderLoad` had become weaker, since it upgraded from today's code with a lower number. Its body is now as it was, and starts from a real commit.
That commit is almost today's code, so the test guards later changes, and only the upgrade with one stop covers those since c092c165.

One change was not listed. `TestUpgradeFromProtocol14BetweenTwoRounds` shares its body with the new test, and plays one more round.

Three tests later got locks or atomic counters for races in their own variables, and check what they did before: `TestABankRefusesEachFalseManifest`,
`TestABankSaysWhetherItsComplaintArrived`, and the simulation's check of a receipt. Nobody else has read those changes.
