# Bug 397: One killed submit leaves no room for a fetch

Status: fixed.

## How it showed

An independent tester of model files found it (files 7). A dead encryption of 159 MB stayed in a state folder of the promised size, and every fetch failed.

## The cause

It was deleted only after a fetch had succeeded.

## The fix

A process locks the file that it encrypts into. Each new encryption first empties the files that have neither a label nor a lock. A sealed encryption of other values still stays, since it may be the one that has the receipt.

## The tests

The tester's script passes. `TestOnlyTheEncryptionOfAKilledProcessIsEmptied`.

## What it cost

Nothing that was noticed.
