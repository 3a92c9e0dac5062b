# Bug 676: `Statistics` matches some labelled rows by position

Status: fixed.

An independent tester of the clients gave it as a lead, at 52238234. Banks whose queries named the columns in another order got wrong totals from `sqlite3.Row`, with no error.
So they did from `itertuples` with column names that are no identifiers, and from `value_counts` of Polars.

**The cause.** Only tuples were asked for their fields. The other two have lost their labels, or carry them as a column.

**The fix.** Any record that has `_fields` or `keys()` is matched by those. A field that has lost its name is refused, and so is a table in `sum` that has no row labels, and a column of values beside `count` or `len`.

**The tests.** `test_a_databases_rows_are_matched_by_their_names` and `test_labels_that_a_library_has_dropped_are_refused`.

**What it cost.** Banks must give a query's columns the same names. The lone column `count` of such a table is still a plain array.

**The attack.** An independent tester found that a single row of totals was refused too, which is mended. And a round that 0.1.0 answered with such rows now gets `Duplicate` when the call is repeated.
That stays, since the stored totals went by position and may be wrong. To read them all the same, pass each row as a tuple.
