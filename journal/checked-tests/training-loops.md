# Changed tests: the simulation's banks

Somebody who did not write this change has checked it, by reading. The mends of bugs 143, 147, 149, 150 and 153 changed no other existing test.
A second check found that the mends of bugs 165 to 168 only added tests.

| test | the change | verdict |
| --- | --- | --- |
| the banks in `lab/simulation/liars` ([bug 153](../bugs/153-latest-round-expires-during-download.md)) | They ask again if the latest round has expired or was abandoned. | As strict. They stand for the Python loop, which now does the same. No check, limit or seed has changed. |
