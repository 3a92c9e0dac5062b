# Bug 257: A cold start never ends while voters have connections to different processes of one node

Status: mended.

## How it showed

An [attack on the new cluster after a stop](../attack-on-the-ledger.md) restarted real voters at random, beside a second process of one of them, and moved that node's address between the two.
On four nodes and on six, a cold start then stood still until the test's limit of 90 s, with every link healed. Each voter said that it waited for another to be ready. Nothing was lost.

## The cause

A connection outlives a move of its address, and a voter that waits asks so often that none falls idle. So some voters went on hearing the old process, and others the new one.
The cluster's id is the hash of the runs that a voter hears, so they never agreed. The simulation routes each call afresh, and could not show it.

## The fix

A voter that was ready for a cluster, and did not start it, closes its idle connections before it surveys again. That costs a handshake with each node for each failed exchange, and nothing while a voter is simply missing.

## The test

`TestAColdStartEndsThoughAnOldProcessStillAnswersOnItsConnections`, on three real processes. It gave no answer in 90 s without the fix, and takes 19 s with it, of which 16 are the wait for a late voter.

## What is left

If the address itself leads different voters to different machines, the ledger waits until that ends, and its status does not say why.
