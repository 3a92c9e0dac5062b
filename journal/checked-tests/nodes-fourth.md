# Changed tests: a bank's uploads, and an unreadable kit

Somebody who did not write the mends of bugs 142, 146, 148, 157 and 164, or the third of bug 115, has checked them. They changed one test, and removed none.

| test | the change | verdict |
| --- | --- | --- |
| `TestBankMayStartOnlySoManyUploadsInARound` ([bug 146](../bugs/146-uploads-used-up.md)) | It passes a new argument, which says that the round has no delay and no outage. | As strict. It still wants eight uploads taken and the ninth forbidden, and its other checks are the same. |

The check itself moved the steps of `TestANodeWaitsForADiskThatFailsToReadItsKit` ([bug 164](../bugs/164-a-failed-read-of-the-kit.md)) into a function that a second test shares. [Somebody else has checked that](unreadable-kit.md).
