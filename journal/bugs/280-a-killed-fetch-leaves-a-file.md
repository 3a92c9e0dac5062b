# Bug 280: Each killed fetch leaves part of a model for good

Status: mended.

**How it showed.** `fetch --out FILE` was killed while it wrote T5. Its temporary file, with weights in the clear, outlasted every later fetch. Each such kill could take a model's size of the disk.

**The cause.** The temporary name is random, and only a fetch into a folder cleaned up after earlier ones.

**The fix.** A fetch deletes the temporary files of its own output that nobody has written for a minute. A younger one may be another fetch's. Those of other outputs stay.

**The test** is in `cmd/sealedsum/fetch_test.go`.
