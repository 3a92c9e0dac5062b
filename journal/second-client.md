# A second client, from the documents alone

**Since then:** The protocol has gained [the key holders' bytes](../docs/protocol.md#key-holders), though the second client still does without them. The download cache [was removed](orderly-download.md#the-cache).

**The problem.** A bank's security team may want to write its own client, or at least to check ours against a specification. The Go
tests compared the documents' vectors with the code, but nothing showed that the documents' *text* was enough. An earlier
independent check had found that it was not: it left out the kit's layout, the fields of `federation.json` and the order in
which tensors are flattened. [kits.md](../docs/kits.md) was written for that. Since then the ciphertext format, the signatures,
the manifest and the hash function had all changed.

**What was done.** [python/tests/conformance](../python/tests/conformance) is a bank in Python, with NumPy, `cryptography` and
`blake3`. It was written from `protocol.md`, `ciphertexts.md`, `kits.md` and `openapi.yaml`, without reading the Go code or the Python
package. The code was read only after it had completed rounds, to confirm its guesses. In both profiles it shares two rounds with the
real command on a real cluster, with a revocation between them. It also recomputes every vector. The tests take about 10 s.

It multiplies polynomials as long integers, and evaluates them with NumPy's Fourier transform. So it shares no algorithm with Lattigo,
and shows that the format does not depend on that library's conventions.

**What was right.** All the arithmetic and every binary format. Encryption, decryption, fingerprints, the shrink, pieces, claims,
manifests and vouchers worked the first time that they ran.

**What was missing or unclear**, and is now in the documents:

| | how it showed |
| --- | --- |
| The kit's version. The page said to refuse one "higher than you know", and gave no number | The client refused its kit. This was the only failure that the documents caused |
| The protocol's version, and that a client should send it. `openapi.yaml` said `1`, and it is 2 | It would have gone unseen until the next release, since nodes accept a neighbouring version |
| The fields of an order. The page pointed to a Go file, although a bank must understand `revoke`, `remove` and `resume` | Guessed from a schema that no endpoint refers to |
| Which hash a signature uses. "Hash" meant BLAKE3 everywhere else on the page, and one clause at the top said otherwise | Guessed |
| What an order's hash covers, and the order of the two halves of the notices' running hash | Guessed |
| What makes terms weaker, or met, above all with a largest share of 0 | Guessed |
| That a downloaded shard has no header; that a node's name is a DNS name in its certificate; the format of `key.pem` | Guessed |
| That a bank should verify its receipt; that an order is void after its signer's certificate has expired | The first was guessed, and the second found in the code |
| `cache_url` and the retired authorities were missing from the list of a kit's contents | Found by reading other pages |

One page was wrong: `download-cache.md` still named aggregates by SHA-256.

**What such a test cannot find.** Within minutes two checks were added to our client and not to `protocol.md`: that revoking an authority revokes all
that it certified, and that a notice applies at the latest from the round that brought it. The test went on passing, because an honest cluster never
needs either. They were found by reading the change, and added to the page and then to the second client.

**Equal, not identical.** The documents do not fix the order of floating-point operations, so a value that falls almost exactly between two
float32 numbers, or two points of the grid, may round either way. The test allows two such values among 9,108.

**Not covered.** Key holders, added models, restores, pulses, probes and resuming an upload. For key holders the documents
describe the protocol but not its bytes, so a client for such a federation still needs the code.
