# Proxies, one address, and the bank's retries in the simulation

## Proxies and server names

A new user found that a bank behind a proxy could not connect, and that a cluster could not sit behind one address. The
client dialled TLS itself, which bypasses `HTTPS_PROXY`, and always sent the node's name as the server name. A load balancer
that routes by host name never saw one.

| option for the server name | |
| --- | --- |
| Always the node's name | Works if the balancer is told those names. Managed balancers, and proxies that compare it with the host in `CONNECT`, need the host. |
| The host, verified as usual | The certificate must then list every host. An address could not change without a new certificate. |
| **Send the host, verify the node's name** | Chosen. Go allows it only with `InsecureSkipVerify` and a verifier of one's own, so `TestOnlyTheRightNodeIsAccepted` tries another node, another federation and a stranger on that path. |

A balancer that picks any node was not considered further: a piece must go to one of its three replicas, and forwarding it
would double the cluster's traffic.

The tunnel is `net/http`'s, which brings passwords and SOCKS with it. It loses the batched writes of a direct connection; the
cost of that was not measured. Nodes ignore `HTTPS_PROXY`, so that a machine-wide setting cannot send copies through a proxy.

One thing had to change beside the handshake. A caller's memory of how quickly each node answers was kept by URL, which nodes
at one IP address share. It is now kept by name.

## The real retries in the simulation

The simulation's banks used to be a hundred lines that imitated the client. Package `remote` now takes its connections, time
and chance from an `Environment`, and the simulation supplies one. A pure state machine for the whole upload would have
turned straight code into a table of states, and the simulation already controls goroutines and time. Only the choice of
which shard goes where is one (`schedule.go`).

The first 750 seeds had 3 failures, all the same: every node in a bank's kit was lost for good while it was retrying, and it
never heard of their successors. The imitation had always known the current nodes. That is the documented limit for which
`sealedsum node refresh` exists, so simulated banks now give up and start again with a current list. 1,000 seeds then passed,
and every planted bug was still caught.

A bank now remembers the nodes that it hears of. The lists are unsigned, so it keeps those of three different nodes, each of
which can replace only its own, and it tries them only after its kit. Simulated banks now start with the founders' addresses, and
get a new list only when every node that they know of is gone for good. In 400 seeds, all of which passed, 15 runs of a bank
depended on remembered nodes, and 11 times a bank needed a new list. So memory narrows the limit and does not remove it.

A bank also used to refuse every round up to its highest receipt. One node can announce a round far ahead and sign a receipt for
it, which shut the bank out for good. Now a receipt blocks only its own round, and only a result, for which two nodes vouch,
blocks earlier ones. The cost is that a bank which skipped a round, and has only a receipt for a later one, no longer notices
when a cluster that was rolled back offers the skipped round again. The banks that took part in that round still do.
