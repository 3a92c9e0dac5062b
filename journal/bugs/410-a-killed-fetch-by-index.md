# Bug 410: A killed fetch cannot be repeated if `--like` names the index

Status: fixed.

## How it showed

An independent tester of model files found it (files 17). The repeat said "no such file or directory".

## The cause

The index had been set aside, and only the search of a folder knew that name.

## The fix

An index that is missing is looked for under that name.

## The tests

The tester's script passes. `TestTheIndexOfAVariantIsFoundAndSoIsOneThatWasSetAside`.

## What it cost

Nothing that was noticed.
