# Bug 412: Ties and variances are known only by some names

Status: open.

## How it showed

An independent tester of model files found it (files 19). DistilBERT's embedding and `vocab_projector.weight` were equal, and came back different in 1,596 of 1,600 values, each within the tolerance.

## The cause

Only tensors whose names are on a list can be tied.

## The fix

None yet: there was no time. Any two equal tables of one shape could be tied. The list also keeps an operator from inventing a tie, so that needs the banks' consent.

## The tests

`test_tied_tables_come_back_equal_whatever_their_names` is expected to fail.
