# Bug 201: Three small faults of read-only kits, and of kits of another format

Status: mended.

## How it showed

An independent tester of the operator's tools found them. None loses data.

1. A node with a read-only kit lost its disk after its dealt certificate had expired, and after the other nodes that its kit named had been replaced. It exited at every start, though the cluster had its renewal.
2. A bank with a read-only kit had its renewal in the folder that it named with `--state-dir`. Once the dealt certificate had ended, `log`, `model list` and `terms show` said that it had expired.
3. `cert rotate`, `cert retire`, `cert trust`, `join request`, `kit encrypt` and `kit decrypt` changed a kit or an authority of another format. `sealedsum-holder init` did not look at the format either.

## The cause

1. Such a node asks the nodes in its `federation.json`, and the guide had it update only the seeds in `node.toml`.
2. Those commands had no `--state-dir`.
3. Only opening a kit checked its format, and these commands do not open it.

## The fix

1. [The guide](../../docs/operations.md#adding-a-node) now has nodes run `node refresh --from` too. The program is unchanged: a node whose operator skips that still needs the renewal's file, as its error says.
2. Every command that calls the cluster has the flag, for operators too.
3. They check the format first. A folder that is no kit yet passes.

## The tests

The tests in `lab/guides` that add a node run the guide's new command. `renewal-in-the-state-folder.txtar` and `kit-of-another-format.txtar` in `cmd/sealedsum/testdata`,
and `TestInitLeavesAKitOfAnotherFormatAlone`, fail without their fixes. The tester's cases pass, the first two with the new command and the new flag.

## What it cost

One more step for each node, before the last node that its kit names is removed.

## The attack

An independent check found no fault. The tester's cases pass, with the guide's new command and the new flag. Every command whose help has `--retry-for` also has `--state-dir`.
An operator with a read-only kit and an expired certificate in it ran ten commands with that flag, among them `publish`, `revoke` and `backup`. All worked.
