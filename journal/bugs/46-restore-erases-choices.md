# Bug 46: The guide to a restore erases the terms that a bank chose, and leaves out the holders

Status: mended.

## How it showed

The guide had each bank copy the authority's `federation.json` over its own. A bank that had asked for a quorum of four then took part in a round of three. Key holders never learnt the new addresses.

## The cause

One file had both the addresses, which others send, and the bank's own choices.

## The fix

The commands that accept terms, keys and limits write `choices.json`, which goes before `federation.json`. `node refresh --from FILE` changes only a kit's addresses, and the guide names the holders.

## The tests

`cmd/sealedsum/testdata/holders-restore.txtar` follows the guide, and also copies the file as before.

## What it cost

A kit has one more file. An older program ignores it.

## The attack

By reading only: the commands that write `choices.json` hold the kit's lock, a damaged file stops the kit, and `--from` refuses another federation's file. Nothing was found.
Any choice also fixes the bank's terms as they are then, so a later edit of the terms in `federation.json` has no effect.
