# Tests that the mends changed

A test that was wrong may be replaced only by one as strict, and somebody else must check that. These are the verdicts.

- [Changed tests: certificates, late keys and the changelog](ci.md)
- [Changed tests: the bank's command and the authority](client.md)
- [Tests that changed with the mends of a forged ledger](forged.md)
- [Tests that changed with the key holders' and expelled banks' fixes](holders.md)
- [Changed tests: revocation and override](override.md)
- [Changed checks: the promises from outside](promises.md)
- [The tests that changed with the Python package's fixes](python.md)
- [Tests that the further mends changed](second-mends.md)
- [Changed tests: storage and backups](storage.md)
- [The tests that changed with the ledger's voters](voters.md)
