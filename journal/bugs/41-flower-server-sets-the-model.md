# Bug 41: a Flower server replaced the base and each bank's private head

Status: mended.

## How it showed

The server had the mod put the model under another key, and sent its own under the usual one. The bank trained that,
saved it over its head and submitted it.

## What caused it

The mod added to the server's message, and took its keys from the server.

## The fix

The mod gives the app a content of its own making.

| the server can send | what becomes of it |
| --- | --- |
| a query, a named action, or any other kind but training and evaluation | refused |
| the round to start from, and the round for metrics | used, if they are whole numbers |
| a request for averages | answered only for the round that has the bank's last metrics, and only for the bank's own question |
| the name of the weight | refused unless it is the mod's `weight_key` |
| arrays, metrics, settings, `server-round` and the names of records | dropped |

A setting is dropped because a learning rate of 0 at all banks but one would make the average that bank's update. The
app's code and the run's own settings come from the server's side, and a bank must review them.

## The test

`test_a_server_can_replace_neither_the_base_nor_a_banks_private_head` and
`test_the_app_and_the_server_get_only_what_they_need_of_each_other` in
`python/tests/frameworks/test_flower_server_is_not_trusted.py`.

## What it cost

An app cannot use `train_config`, `evaluate_config`, queries, or other keys than `arrays` and `config`. The strategy
says so if it is given any.

## The attack

An independent check read the mod. No array or setting of the server's reaches the app. The message's own type and
`server-round` still do, and a server can give each bank another. So an app should not choose its learning rate by
`server-round`. No new attack was run.

Both are now closed: the mod refuses a type such as `train.frozen`, and works out `server-round` from the round of the bank's own base.
So that number no longer starts at 1 in a second run. `test_a_server_chooses_neither_the_apps_count_of_rounds_nor_its_way_to_train`
failed before.

A second check ran two more routes to the same harm, and both were open. They are mended.

- **Flower's `group_id`**, in which its own workflows put their round, reached the app as the server sent it. It is now the same number as `server-round`.
  The test above checks that too, and failed without the mend.
- **FLARE's three counts of rounds** reached the script. `current_round` is now the round of the bank's own base, `start_round` is 0 and `total_rounds` is `None`.
  So a script that reads `total_rounds` must be changed. `test_a_server_does_not_choose_the_scripts_count_of_rounds` failed without the mend.

By reading: a server still chooses which banks get a task, and when, which is [bug 55](55-absence-shows-a-step.md). An app can read its message's IDs and times.
A server that named a far round for a bank's very first metrics stopped its statistics, which is [bug 119](119-far-round-stops-statistics.md).

A third check attacked those two mends, and found no fault. It read FLARE's executors for the Client API: they take the counts only from the headers that the filter sets, and
not from the server's cookies, which the filter lets pass. It ran the tests of Flower and of FLARE's simulator, whose honest runs still work.
