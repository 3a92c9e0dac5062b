# Bug 85: Older data folders read as damaged

Status: mended.

## How it showed

On a data folder from an earlier build, every voter logged that its database failed its checksum, and waited. Nothing was deleted, and no release was affected.

## The cause

The format changed, and its number did not.

## The fix

The number was raised, and folders with the old one are refused before anything in them is changed.

## The tests

`TestADataFolderFromBeforeTheFirstReleaseIsRefusedAsOld` in `internal/node/daemon`.

## The cost

Data folders from those builds cannot be used.

## The attack

An independent check read the test, which makes only the old marker, and saw that `run`, `init`, `restore` and `override` all check the format first. It ran no earlier build.
