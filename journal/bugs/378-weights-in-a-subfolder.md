# Bug 378: Trained weights in a subfolder are never averaged

Status: fixed.

## How it showed

An independent tester of model files found it (files 4). Sentence Transformers saves a Dense layer in `2_Dense/model.safetensors`. Every command succeeded, and each bank kept its own layer.

## The cause

Only the top of a folder was listed.

## The fix

The subfolders that `modules.json` lists are part of the model, and their tensors are named by their path, as in `2_Dense.linear.weight`. A module in another format, or in shards, is refused by name. Taking in every subfolder was rejected: a Trainer's folder has old checkpoints there, and PEFT's has adapters that may be private. `submit` names those.

Such a model has several files and no index. So a fetch now sets the main file aside while it replaces the others, as it did the index.

## The tests

The tester's script passes. `TestModulesInSubfoldersAreAveragedAndOtherModelsAreNot`, `TestAModuleThatCannotBeAveragedIsRefused` and `test_initial_weights_may_be_in_a_variants_shards_and_in_modules`.

## What it cost

A federation that was founded on such a folder lacks those tensors, so its banks are refused until `model reshape`. The changelog has the step.

## The attack

An independent tester of the fixes found that a fetch without `--like` left old modules beside the new body, and that an unlisted subfolder inside a module was sent. The first is now refused, and only the modules that a router lists are followed. A federation that lacks the modules refuses the folder, as is meant.
