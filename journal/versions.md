# Versions, upgrades and releases

**The problem.** A new operator found no version in the status, the metrics or the logs, and nothing said which builds work
together. The test called an upgrade restarted the same executable. [compatibility.md](../docs/compatibility.md) has the result.

**One rule for the protocol.** Versions one apart work together, and the node checks a header on every call. We considered
negotiating a range for each connection, but with one protocol in existence there would be nothing to test it with. A node
that is too old or too new asks its peers when it starts. The alternative was to record each node's protocol in the ledger.
Those records go stale when a whole cluster is stopped and upgraded, and would then refuse every node. It takes a majority of
the peers asked, or one faulty node could keep the others from starting. The price is that a node which reaches nobody is not stopped.

**The data folder's version is a folder's name.** A file's content can rot, and one flipped bit would then keep a sound node
from starting. A folder with no marker counts as new, because a replaced disk has none.

**The upgrade test.** With no release to compare with, its default previous build is this tree with the protocol number
lowered, which shows nothing about formats: 19 rounds passed. With a36812a as the previous build and code two commits and a
renaming later as the current one, 20 rounds passed. No format changed between those either, so an upgrade across a real
change of format is still untested.

**Reproducible builds.** Two builds of a36812a, in different folders and the second from an empty cache, gave the same 20
files. Both ran on one machine, so another machine has not been tried. The executables in the Linux amd64 wheel, and the one in
its image, are the same bytes as the separate files. The image is assembled with go-containerregistry, which needs no engine.

**Not run.** The images, the Compose file and the units were at first only validated, and [were run before the release](release.md).
The executables for macOS, Windows and arm64 were only compiled.
