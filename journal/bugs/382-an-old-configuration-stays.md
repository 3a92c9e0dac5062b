# Bug 382: A folder that is fetched into twice keeps its old configuration

Status: fixed.

## How it showed

An independent tester of model files found it (files 8). The new head lay beside the old `config.json`, so the row for "fraud" was called "fine".

## The cause

A file was copied only if the folder lacked it.

## The fix

The files of `--like` replace those of another `--out`. The weights are set aside meanwhile, so a kill leaves no folder that loads as a mix.

## The tests

The tester's script passes. `TestAFolderThatIsFetchedIntoAgainGetsTheNewConfiguration`.

## What it cost

A configuration that somebody has edited in `--out` is now overwritten.
