# Bug 458: A mistyped first round can be confirmed twice

Status: fixed.

## How it showed

It was known from reading (K51).

## The cause

The authority's note took the newer number, though it was lower.

## The fix

It keeps the higher one.

## The tests

The last step of `TestTheAuthorityGivesARoundToOneRestoreOnly`.

## The attack

An independent tester of the fixes gave a lower number and then another restore. The fix held.
