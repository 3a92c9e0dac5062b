# Bug 191: A node that is kept for a restore goes on with the old founders

Status: mended.

## How it showed

An independent tester of the operator's tools found it. A cluster was restored on other nodes than before, and two machines that were kept made their requests in the kits that they had. `join accept` and `restore` succeeded,
but the cluster never started: those two waited for a node that was gone. No data was lost.

## The cause

In a folder that was a kit already, `join accept` took only the answer's certificate, and dropped its files.

## The fix

If the answer is to the kit's own request, and is from `deal --refound`, the kit also takes its `genesis.json`, `node.toml` and `federation.json`. The certificate comes last, so the command can be repeated after a crash.

## The test

`TestAKeptNodeTakesTheNewFoundersFromItsAnswer`, which failed before. The tester's case passes.

## What it cost

Such a node's own changes to `node.toml` must be made again. The former file is kept as `node.toml.old`.

## The attack

An independent check reran the tester's case and its control, which pass. The test fails without the fix. By reading, only an answer to the kit's own request replaces the files, and a repeated command leaves `node.toml.old` alone.

The tester had found a second way to the same end, which the fix left. `deal --add` gives more seeds to the original kits that still lie in the deal's folder, and a restore with those then waits for the added nodes, or for ever.
The guide said that the original kits will do if no node has been removed. It now also requires that none has been added. The programs do not check that.
