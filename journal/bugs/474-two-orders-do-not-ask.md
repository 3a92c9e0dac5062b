# Bug 474: `round open` and `model add` do not ask first

Status: fixed.

An independent reader of the promises found it, as T25. The manual says that an order which cannot be undone asks first, and neither a round's number nor a model's name can be taken back.

Both now ask on a terminal, and take `--yes`. Scripts with no terminal are not asked. `orders-that-ask.txtar` has both.
