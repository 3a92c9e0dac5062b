# A Helm chart whose upgrades ask the cluster

**Problem.** Applying a new image to the five plain manifests replaced all five pods at once, since a disruption budget does not govern updates.
All kits lay in one namespace, whose administrator could forge a result, and there was no job for a backup or a recovery.

| way to upgrade node by node | verdict |
| --- | --- |
| One StatefulSet of five | It needs all kits in one namespace |
| `OnDelete`, and a job that deletes the pods in order | That job needs rights in every administrator's cluster |
| A lease in the ledger | Exact, but a new kind of record, which one node could hold for good, for a slip that costs only time |
| A hook that waits until all nodes are well | Two hooks that wait for the same node both go when it returns |
| **That hook, and turns by the clock** | Chosen. A node may go only in the first 10 s of its own 30 s. It keeps no state, and works under systemd too |

It fails if a pod takes over 20 s to begin stopping, or if clocks differ by as much. Two nodes then restart together, which five bear.

`init` is a job that runs in the node's place. As a hook it would need the disk to be a hook too, and Helm deletes those when they are installed again.
As an init container it would found a second cluster after a lost disk.

The test has a real API server and controllers, and a stand-in for the kubelet that runs each pod as a process. No container was run.
