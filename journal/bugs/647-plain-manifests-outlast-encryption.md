# Bug 647: unencrypted manifests stay in S3 once a job encrypts

Status: fixed.

An independent tester of the operator's tools found it at 52238234. It is a leak.

**The steps.** A job backed up to S3 without encryption, and then got `--encrypt-to` and `--keep`. When every unencrypted backup had been deleted, their manifests were still there in the clear. So would be those under a key that had been replaced.

**The cause.** Pruning spared every object that is a manifest, so that it need not read the catalogues' long lists of them.

**The fix.** If a manifest has several copies, those lists are read. A copy is deleted if no kept backup names it, and the newest names another. A manifest with one copy stays, as that of a removed model does.

**The test.** `TestManifestsUnderAReplacedKeyGoWithTheirLastBackup`.

**The cost.** While backups under both keys are kept, pruning reads their whole catalogues.
