# Bug 455: A restore publishes a key that awaits the banks' consent

Status: open.

## How it showed

An independent tester of the operator's tools found it. Every bank then got `terms`.

## The cause

The authority takes any newer key for a lost one.

## The fix

The restore now says so before it asks. It still publishes the key.

## The tests

CI has no test of its own for it yet.
