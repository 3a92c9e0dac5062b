# Bug 511: A site that nobody can call keeps marking itself up

Status: open.

An independent tester of the fixes found it, with a site that could still call out. Submits ended `unavailable` after 62 to 98 s, though the rounds published.

The other sites mark its nodes down. Those reach the voters and each other, and so clear each other's marks within a second.

No fix has been tried. A node that is marked down could leave the clearing to those that are up, but sites that fail in turn would then come back later.

`TestNodesThatNobodyCanCallDoNotClearEachOthersMarks` is expected to fail.
