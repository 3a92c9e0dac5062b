# A liar in a restore

This is K17 in the list of known bugs. [The third attack](third-attack.md) found it by reading.

## A node lies during a true restore

The order to resume names the latest round, and banks take all after that for lost. The operator took that number from a node, which could first set the ledger's head back.

A restore's plan has each model's latest round, and the authority signs it. The resume now refuses a lower one. `TestALiarCannotHaveARoundOfTheBackupDeclaredLost` tests that in memory. It costs nothing.

`recover` has a plan too, but its latest rounds are only the nodes' word, so the resume does not rest on them. `TestALiarCannotHaveARoundDeclaredLostInARecovery` is expected to fail. Honest nodes cannot object from their stores, since a true recovery also gives up rounds that those have seen. Each node could note the latest round in the log that it brought to the recovery. That was not built.

## A node and an operator stage one

That takes two kits, and a confirmation from the authority. The authority is offline, and is told the same as after a true loss. Only a person there can ask another operator whether the cluster is really lost.
