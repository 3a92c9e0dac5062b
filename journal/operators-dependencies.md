# Where the node differed from what it depends on

**Problem.** A review ran the node against what etcd, net/http, crypto/tls, safetensors, Prometheus and Kubernetes expect. Rounds could also stand still for 23 hours with no alert.

| mismatch | options | choice |
| --- | --- | --- |
| nothing fired while no round opened | the time since the last publication; what the status calls blocked, and the time since a round was due | the second. The first needs a threshold for each cadence, and fires for rounds that are opened by hand |
| the voter sets three of etcd's private fields | fork etcd; test their names and types | the test. A fork would have to follow every security update |
| net/http reports failed handshakes only for a `*tls.Conn` | give it one; count them in our listener | the second, since the wrapper batches writes. Only a refused certificate gets a warning, and at most one in 10 s |
| the hybrid key exchange was off | on for all; a setting; on for those who read exact sums | the last two. Nodes accept it from anybody. Its cost to 10,000 banks that connect at once was not measured |
| `request_seconds` leaves out failures | a label; a second metric | a count and a sum for each route. A label would double the buckets, and change what dashboards show |
| `/healthz` is served only once the store is open | serve it sooner; a startup probe | the probe |
| Go's JSON is laxer than safetensors' | keep reading such files; refuse them | refuse. A repeated `dtype` could mean one thing to a bank's checks and another to us |
