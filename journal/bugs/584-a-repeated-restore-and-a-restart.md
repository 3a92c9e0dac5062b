# Bug 584: A repeated `restore` advises going on without a node that is only restarting

Status: fixed.

[Random cycles of backup and restore](../backup-cycles.md) killed the command and ran it again at once. Twice it said that a node did not answer, and to start it or make a new plan without it. That node was starting afresh, as the first run had told it to.

The command asked only once. It now waits for a silent node for as long as `--retry-for`, and says so. The script `a-restore-that-is-cut-short` failed before. The fix has not been attacked.
