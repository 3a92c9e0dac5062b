# Bug 604: a wrong PIN is tried without end

Status: fixed.

An independent review of the design found it at 52238234. A tester of the operator's tools found that `check` tries it twice.

**The steps.** A bank waited in `fetch` while its device began to refuse the PIN. It made 95 failed logins in 20 s, and printed nothing. systemd restarted a key holder with a wrong PIN every 2 s. A running key holder whose new key was in a device that it could not reach never tried that again.

**The cause.** Only the first signature of a process was guarded, and only its success was remembered.

**The fix.** A process remembers each command's failure. One whose message names the PIN is never run again. After any other it is run once more, 30 s later. With the exit status 75, a command says that it is always safe to run again. Calls then fail with the device's words, and a key holder exits with status 3, which its unit does not restart. A new key whose device has failed is tried again by the same rule.

**The test.** `TestADeviceThatMayRefuseItsPINIsNotAskedOnAndOn`, and `TestANewKeyIsTakenOnceItsDeviceCanBeReached`.

**The cost.** A command that fails twice for another reason, and does not exit with 75, stops its program. Kubernetes restarts a key holder whatever its status.

**The attack.** An independent tester of the fixes saw no further attempt at the PIN. But `submit` went on for all of `--retry-for`, and then said to try again. The failure is now a refusal that ends the call.
