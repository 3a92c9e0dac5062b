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
| a query, or any other kind but training and evaluation | refused |
| the round to start from, the round for metrics, and `server-round` | used, if they are whole numbers |
| a request for averages | answered only for the round that has the bank's last metrics, and only for the bank's own question |
| the name of the weight | refused unless it is the mod's `weight_key` |
| arrays, metrics, settings and the names of records | dropped |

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
