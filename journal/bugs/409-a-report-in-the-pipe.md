# Bug 409: `fetch --out /dev/stdout` spoils the model in the pipe

Status: fixed.

## How it showed

An independent tester of model files found it (files 16). The report followed the model, and safetensors refused it. `--out -` made a file of that name.

## The cause

The report always went to standard output.

## The fix

It goes to standard error if the model goes to standard output, which `-` now names too.

## The tests

The tester's script passes. `test_standard_output_gets_only_the_model`.

## What it cost

Nothing that was noticed.
