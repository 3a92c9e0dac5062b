# Bug 417: Brackets in the state folder's path keep every average

Status: fixed.

## How it showed

An independent tester of model files found it (files 24). After eight rounds there were eight.

## The cause

The path went into a pattern of `filepath.Glob`.

## The fix

The folder is listed. No other code of a bank or a node has such a pattern.

## The tests

The tester's script passes. `TestOnlyTheLastAverageIsKeptWhateverTheFolderIsCalled`.

## What it cost

Nothing that was noticed.
