# Who is speaking: two authorities

**Since then:** Expired and revoked nodes' signatures [no longer count](trust.md) for later rounds, and renewals arrive as [letters](letters.md).

Every link uses mutual TLS, the ledger's included. etcd admits any certificate that its CA signed, and whoever it admits
can rewrite receipts. With one CA for the federation, each of 10,000 banks would hold such a certificate.

Options, weighed on paper and not measured:

- **One CA, and etcd's own user accounts.** Safe only while that is switched on and right, through every restore and
  change of voters, and it says nothing about who may use the peer port.
- **One CA, and a list of allowed names in etcd.** The list is fixed at start, so adding a node means restarting voters.
- **Two CAs**, one for nodes and one for banks and operators. etcd is given only the first, and needs no other setting.

We chose two. The price is that a certificate states its role while its signer implies one, and the two must agree:
`TestMemberAuthorityCannotMakeANode` forges a "node" with the member CA.

Smaller decisions:

- **A client checks the node's name, not its address**, so proxies and load balancers need no certificate. Host names in
  the certificate were not enough for that: a machine called `node-1` may run the node called `node-2`. The common name
  is compared as well.
- **Signatures outlive certificates.** A manifest must verify years later, so `VerifyNode` ignores dates. A stolen node
  key therefore never stops being able to sign, though once expired it can no longer connect to deliver anything.
- **Renewal is a change of files.** They are looked at on each handshake and signature. TLS sessions are cached for each
  certificate, because a resumed session presents the certificate that it began with, and would have hidden a renewal.
- **Expiry is checked on each request**, since a busy connection can outlive its certificate. At first such a
  request got `forbidden`, which is final. `TestRenewalWithoutDowntime` showed the mistake: with every certificate renewed
  in good time, a round still failed the moment the old ones expired, because connections between nodes had never been
  idle long enough to close. Now the node answers `unavailable` and closes the connection.

Dealing 10,000 banks' kits took 3.2 s on a shared 32-core machine.
