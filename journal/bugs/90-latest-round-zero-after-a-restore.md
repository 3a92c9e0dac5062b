# Bug 90: After a restore, the status gives 0 as the latest round

Status: mended.

## How it showed

A reader of `status --json` saw `latest_published` go back to 0.

## The cause

0 stood both for "none yet" and for "not known".

## The fix

The command leaves the field out while it is not known, also in the list of models, and prints "unknown". `GET /v1/status` says `latest_unknown`.

## The tests

`TestScripts/restore`.

## The cost

A script must allow for the missing field.

## The attack

An independent check took the fix out of the node, and `TestScripts/restore` then failed. It tried nothing else.
