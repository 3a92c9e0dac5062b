# Bug 650: an adapter beside a sharded model is never averaged

Status: fixed.

An independent tester of the clients found it at 52238234. Founding, `submit` and `fetch` all succeeded on such a folder, and each bank kept its own adapter.

**The cause.** Once a folder had an index, its other files were passed over.

**The fix.** A folder is refused if it has a safetensors file that the index does not list, other than a variant or an old shard of the same model, or a `consolidated` copy.

**The test.** A case among the refused folders in `internal/shared/modelfile/modelfile_test.go`.

**What it cost.** With such a folder, one must name the index or the file.

**The attack.** None has been made yet.
