# Bug 24: The authority's commands are not durable, and corrupt its folder when run twice at once

Status: mended.

## How it showed

`deal` reported success before its files were synced, and a full disk emptied an entry of the register. Two rotations at once left two keys
with one number. A failed rotation used up the ceremony's secret. A killed `deal` could not be repeated, and of two at once the loser
deleted the winner's kits.

## The cause

Files were written in place, nothing locked the folder, and nothing marked work as unfinished.

## The fix

The commands lock their folder. A first deal and `--refound` are written in a draft folder, synced, and then moved. A kit gets its
certificate last, and `--add` of a kit that is whole succeeds. A rotation notes that it is unfinished, and a repeat sends the same key
unless somebody has been struck off or added since.

## The tests

`TestTheAuthoritysCommandsFinishAfterAKillAtAnyStep` kills five commands after each rename or link, and runs each twice at once.
With `SEALEDSUM_KILL_EVERYWHERE=1`, it and the tests for `backup`, `restore` and `kit encrypt` also kill after each new folder, new file, write and deletion. `TestADealIsOnTheDiskBeforeItSaysSo`
watches the syncs; no power was cut. In `cmd/sealedsum/testdata/keys-and-plans`, `commands-at-once-lose-nothing` and
`a-failed-rotation-can-be-run-again`. The lock for Windows has only been compiled.

## What it cost

About twelve syncs for each kit that the dealer makes.

## The attack

An independent check read each command's steps, and did not rerun the kills. By running, it found a hole that the fix had made. After a rotation that had failed, `cert renew` sent the unfinished key to the banks,
and the next `key rotate`, however much later, used that key again and drew none. A rotation after a leak would then have changed nothing. A renewal now ends the unfinished rotation.
`a-failed-rotation-can-be-run-again` failed before. A second check read this further mend, and found no fault. It ran nothing for it.
