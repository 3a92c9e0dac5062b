# Bug 618: a layer that a shape left out is shared again without consent

Status: fixed.

An independent tester of the clients found it at 52238234. One operator left a layer out of the shape, and gave the first shape again four rounds later. A Flower site sent the layer.

**The cause.** The check of consent knew only tensors that a layout had listed as local.

**The fix.** One function, `model.Openings`, goes through all of a model's layouts, and keeps the names that have been at home: local ones, those that a shape left out, and any running statistic that a later shape names for the first time.
A newly shared name needs consent if it is one of those, holds one, or is held by one. The Python loops also compare the tensors themselves, which may have a tied twin or another library's name.

**The test.** `TestWhatWasKeptAtHomeLeavesOnlyWithConsent`, and `test_a_private_tensor_is_not_sent_under_the_name_of_its_twin`.

**What it cost.** To go back to an earlier shape now takes each bank's `model accept --share`, even if the tensor had only been renamed meanwhile.

**The attack.** Reading the fix again showed that a shape which made the tensor a constant first hid that it was dropped afterwards. Any listed name that a shape leaves out now counts.

An independent tester found that one consent covered every later sharing, also after the bank had trained the tensor in private again. The state folder now notes which patterns are spent, once the bank submits to a round
that has taken the tensor back (the script `spent-consent`). A consent under `--restrict` still lasts.
