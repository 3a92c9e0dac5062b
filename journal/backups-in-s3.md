# Backups in S3: immutable objects, and one catalogue written last

**Problem.** A backup stopped at a local folder. It grew by 29 MiB a round at 5 million parameters, was not encrypted, and took a kit that can also revoke banks.
A copy by rclone that was cut short after `index.json` failed its audit.

| question | options | choice |
| --- | --- | --- |
| layout | mirror the folder; one archive for each backup; objects named by their content, and a catalogue | the last. A mirror overwrites one index for each model, so no single write commits it. An archive sends every manifest and twelve rounds each time |
| who can decrypt | the job, as with restic; only whoever has the secret key | the second. So the catalogue is plain, and has what the next run must check: each model's last manifest and last order |
| two runs at once | a lock that goes stale; a grace period for new objects; numbers | numbers. The first two fail if a process pauses. Backup N names only its own objects and those of N-1, and is created with `If-None-Match` |
| where it is audited | read it back; a plain copy in the state folder | the copy, since the job cannot decrypt. It also lets the folder's code do all the fetching and checking |
| whose clock prunes | the job's; the store's | the store's, back from the newest backup. A job with a wrong clock, or one that was off for a month, cannot delete the newest |
| library | aws-sdk-go-v2; minio-go | minio-go, which restic uses. The other was not built. Only `sealedsum` links it |
| credentials | try every source, as the SDKs do; only those that a variable names | the second. A missing key is then an error at once, and nothing calls a metadata address unasked |
| the job's kit | a flag in an operator's certificate; a role | the role `reader`. Every check of a signed order already asks for the role `operator`, so none had to change |

## What it lacks

- A run notices an object that was deleted or overwritten, by its ETag, and sends it again. Rot under the same ETag shows only in `audit --export`.
- Nobody signs a catalogue, as nobody signs a folder's index. Whoever can write to the bucket can delete backups or forge the ledger's part, so use the bucket's versioning.
- On a store that ignores `If-None-Match`, two jobs with different state folders that finish in the same moment can spoil that backup. Only SeaweedFS 4.18 was tried.
- A catalogue lists every manifest, at about 250 bytes each.
