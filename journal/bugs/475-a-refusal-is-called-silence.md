# Bug 475: A call says that the cluster did not answer, though it had said why not

Status: fixed.

It was a known issue, K53 in the list. After a restore, `fetch` with no round waits for the next one to publish. It then blamed silence, and gave the nodes' reason only in brackets.

Every call that gives up had that one sentence. If a node has refused the call, the error now begins with its words. The wait stays, since the round may publish meanwhile.

The test is `TestACallThatGivesUpBeginsWithTheNodesReason`. The fix costs nothing.
