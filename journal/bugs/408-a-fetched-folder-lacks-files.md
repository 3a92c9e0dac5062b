# Bug 408: A fetched folder lacks files, and does not load

Status: fixed.

## How it showed

An independent tester of model files found it (files 9). `1_Pooling/config.json` was missing.

## The cause

Only six suffixes were copied, and no subfolder.

## The fix

Settings and tokenizers are copied from the top and from each module, with three more suffixes. Another subfolder is copied if it has a configuration or chat templates, and nothing but settings. `fetch` names the subfolders that it leaves out.

## The tests

The tester's script passes. `TestModulesInSubfoldersAreAveragedAndOtherModelsAreNot`.

## What it cost

Nothing that was noticed.

## The attack

An independent tester of the fixes found that the first form, which copied all but known weights, took a bank's data and keys along. It is a list of allowed types again.
