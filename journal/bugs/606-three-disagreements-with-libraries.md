# Bug 606: three places disagree with what they depend on

Status: fixed.

An independent review of the design found it at 52238234, the first by running it and the others by reading.

**The steps.** Under an own CA, `check` called a true node a stranger. A backup in the container image could not get a role's keys. A lagging member of an etcd 3.4 cluster passed the probe.

**The cause.** The check verified a certificate at its own start, which is dated back to before its CA's. The S3 library asked for the keys over Go's default client, which has no roots there, and no timeout. The list of members is a linearizable read only from etcd 3.5 on.

**The fix.** The check looks only at the signature. The keys are fetched over a transport like the bucket's. An existing etcd cluster is probed with a read of a key.

**The test.** `TestANodesCertificateIsKnownWhateverItsDates`, and `TestARolesKeysAreFetchedWithTheBucketsRoots`. Nothing was run against etcd 3.4 or a real cloud.

**The cost.** Nothing.
