# Changed tests: new authorities by letter

| test | change | verdict |
| --- | --- | --- |
| `TestNewAuthorities` in `lab/guides` | It follows the manual, which now publishes a letter where every member ran `cert trust`. It no longer restarts banks or holders, and it also checks each kit's files, and that a node is listed until it restarts. `authority.txtar` and `holders-new-authorities.txtar` still cover `cert trust`, unchanged. | Stricter, by the reading of a model that did not write it |
| the case K8 in `lab/promises/promise_cases.py` | It read from the manual whether holders must take the new authorities. That sentence is gone, so it now always includes them, as the sentence did. | As strict, by the same reading |
| `TestNewAuthoritiesComeByLetter` | Its last line had a kit believe the plain files of authorities in its spare folder, which was [the hole](../planted-authorities.md). `TestAStateFolderAddsNoAuthority` makes the same check with the signed steps, and wants the plain files ignored. `read-only-kits-take-new-authorities.txtar` is unchanged. | [Stricter](last-changes.md) |
