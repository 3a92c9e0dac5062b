# Bug 623: by default, the size of a download shows one bit of each average (K26)

Status: fixed.

It was a known issue of 0.1.0, which a reviewer of the known bugs ranked as a leak under default settings.

**The cause.** A bank asked for the high bits only if some value had moved far.

**The fix.** A bank asks for low bits only if `whole_downloads` is false. Kits that say nothing, as all earlier ones do by default, now download the whole.

**The test.** `TestTheSizeOfADownloadSaysNothingOfTheAverage`, which was expected to fail.

**What it cost.** In the `compact` profile a download of 5 million values has 13.8 MB in place of 8.8 MB, by the manual's figures. `standard` is unchanged.

**The attack.** None has been made yet.
