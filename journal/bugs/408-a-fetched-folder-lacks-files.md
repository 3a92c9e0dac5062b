# Bug 408: A fetched folder lacks files, and does not load

Status: fixed.

## How it showed

An independent tester of model files found it (files 9). `1_Pooling/config.json` was missing.

## The cause

Only six suffixes were copied, and no subfolder.

## The fix

All files at the top and in modules are copied, but for hidden ones, weights and optimizers. Another subfolder is copied only if it has nothing but settings, so that no checkpoint or kit goes along. `fetch` names the subfolders that it leaves out.

## The tests

The tester's script passes. `TestModulesInSubfoldersAreAveragedAndOtherModelsAreNot`.

## What it cost

Nothing that was noticed.
