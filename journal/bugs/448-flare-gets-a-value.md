# Bug 448: A FLARE server gets a value of a refused update

Status: fixed.

**Found by** an independent tester of the clients ("clients1 1").

**How it showed.** The server's job store had a bank's error, with the value that was beyond the bound.

**The cause.** A provisioned site streams its error log by default, and the filters let the text out.

**The fix.** They raise only the kind, as Flower's mod does, and log the text as a warning.

A script's own errors were still streamed. Outside the simulator, every record of the job's process now has a level just below that of `error_log.txt`.
A filter on that file's handler was rejected, since FLARE makes new handlers whenever its logging is configured again.

**What it cost.** The text is no longer in the exception.

**The test** is `test_a_site_whose_update_is_refused_keeps_nobody_waiting_for_its_metrics`.
