# Bug 680: a `save_pretrained` folder does not fit its own live model

Status: fixed for the training loops. It is open for the command, and for tensors that saving splits.

An independent tester of the clients, which was a model, found it at 52238234. With ViT, DINOv2 and Mixtral, a model that was founded from its folder refused the model which that folder loads to, and the reverse.

**The cause.** Transformers 5 renames those models' tensors when it loads them, and back when it saves them. Only the base model's prefix was known.

**The fix.** The loop asks Transformers for the saved names, and takes them for the model's own, in the layout and in `initial=`.

**What is open.** The command has no Transformers to ask, so it refuses the folder of such a model that was founded live. Mixtral's experts are one tensor when live and many when saved, and are refused in both directions.
Nothing wrong is sent. If some banks use files, found the model from its folder.

**The test.** `test_a_saved_folder_fits_the_model_that_it_loads_to`. `test_the_command_takes_the_folder_of_a_model_that_was_founded_live` is expected to fail.
