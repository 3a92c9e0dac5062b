# Bug 537: `bench` leaves its folders if its terminal closes

Status: fixed.

An independent tester of the operator's tools found it. Only SIGINT and SIGTERM led to the cleaning up. SIGHUP now does too, for `campaign` as well, unless it is ignored as under `nohup`.

The test is `lab/cmd/sealedsum-lab/testdata/hangup.txtar`. The fix costs nothing.
