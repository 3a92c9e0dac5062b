# Bug 712: two starts that differ only after a slash count as one

Status: fixed.

An independent tester of the clients found it at 52238234. Banks gave `acme/fraud-v1` and `acme/fraud-v2`, and fetched the blend.

**The cause.** Any name was read as OUTLINE/TYPES, and only outlines are compared where types differ.

**The fix.** A name is read so only if its first and third parts are hashes in hexadecimal.

**The test.** `test_starts_that_differ_only_after_a_slash_are_refused`.

**What it cost.** Banks that give such a name in one first round must all have this version, or all the old one.

**The attack.** None has been made yet.
