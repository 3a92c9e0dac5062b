# Changed checks: storms of faults

Somebody who did not write these changes to `lab/promises/checks.py` has read them.

| check | the change | verdict |
| --- | --- | --- |
| `deadline` | A revoked or suspended bank is excused only in rounds that had not published by then. A round must also last for a longer deadline that was ordered. | Stricter. |
| `stays_up` | An exit by a signal, or with status 0, is never excused, and nor is a key holder's for a ledger. An exit that says "the ledger failed" is excused under two new faults: too few open files, and calls that fail. | Stricter under every earlier fault. The new excuse is the one in §F11, a node that cannot write its ledger. It does not tell a failed read of the ledger from a failed write. |
| `closed_for_good`, `rightly_inside` | New. | Each is shown a forged record that it must object to. |

`stays_up` was then tightened, so that under those two faults it excuses only an exit that names a failed write. Somebody else read that change: it excuses nothing new.
