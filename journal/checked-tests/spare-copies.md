# Changed tests: spare copies and drained witnesses

[Another model has checked these](last-changes.md). [The journal](../main-path-as-a-whole.md#a-spare-copy-went-on-old-reads) has the reasons.

| test | the change |
| --- | --- |
| `TestAResultThatHasMovedIsDeletedOnlyWithTheEvidence` | No sum is sent back any more. The case "none can send it" became "one copy has rotted unseen", which the old rule fails |
| `TestAMovedResultStaysIfACopyIsLostWhileAnotherIsReadBack` | For the same reason it became `TestAMovedResultStaysIfAReplicaRestartsWhileTheOthersRead` |
| `TestANodeIsUnfitIfOneWriteHangsWhileOthersEnd` | Two mechanisms found such a write after the same minute, and one has gone. The test expects the other's words, in the same seconds |
| The simulation's `hasMoved` | It is stricter. A lost copy counts only if it was struck after the node asked for it to be read |
| The simulation's `isIrreplaceable` | It withholds more faults. A node that has asked for those reads, and has had no refusal, is no last copy. Since the check, that ends as soon as the node answers for its copy again |
| The simulation's `findWitnesses` | The operator also revokes a dead node if one was drained in that round, and faults have left fewer than two nodes with its deposition. The known issues already named that wait |
