# Bug 548: Variances that began equal turn negative once they are parted

Status: fixed.

An independent tester of the fixes to differences found it. Two towers' variances came back as low as -3e-5, though no bank sent a negative value.

**Cause.** One dispute meant both "not tied" and "no variance".

**Fix.** A bank that disputes only the tie of a variance leaves four of its eight flags down.

**Test.** `TestVariancesThatArePartedStayVariances`.

**Cost.** A variance's disputes rest on four flags. At 8 bits one is missed about once in six million times, by our calculation, also in an earlier round that is worked out again.
