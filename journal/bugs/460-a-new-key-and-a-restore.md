# Bug 460: a new key and a restore repeat the lost rounds' outer steps

Status: fixed.

An independent tester of the operator's tools found it. Three rounds were up to 0.058 off, though no bank had lost its state.

**Cause.** An order that is given again makes another key, so no bank could open its state of the lost round, and all met [bug 321](321-lost-rounds-count-twice.md).

**Fix.** A bank derives the keys of the lost shapes, and carries that state over. It cost nothing.

**Test.** The tester's script passes. Bug 321's test covers the wrong answer, and the project has none yet of the carrying over.
