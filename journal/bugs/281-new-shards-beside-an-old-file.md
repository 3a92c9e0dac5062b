# Bug 281: A fetch writes shards beside an old file that is loaded instead

Status: mended.

**How it showed.** A folder had shards and an older `model.safetensors`, which Transformers prefers. `fetch --like FOLDER --out FOLDER` refused it, and advised naming the index.
With that advice the fetch succeeded, and the old file stayed.

**The cause.** The template's own folder was never checked.

**The fix.** It is refused if it has a whole file of the index's name.

**The test** is `TestAFolderComesBackWithItsShardsTypesAndMetadata` in `modelfile`.
