# Bug 266: An added model does not count the nodes that the first has met

Status: mended.

## How it showed

By reading, and then in one process. Each model had its own acquaintances, and a new one began with only the kit's nodes. In a cluster that had grown from three to five, the first nodes' kits name three.
Such a node, cut off with the liar when a model was added, signed for that model's round on the liar's word alone. By reading, so would any node of a cluster that was ever restored, where the silent nodes seemed gone.

## The fix

An added model also counts and asks the first model's acquaintances.

## The test

`TestAnAddedModelCountsTheNodesThatTheFirstHasMet`, in `internal/node/witness`.
