# The status page and the metrics

The question to answer at a glance is "will this round make its deadline?". The ledger knows only who has a receipt.
Who is uploading, and how fast, is spread over every node.

## Where progress comes from

| option | |
| --- | --- |
| Put progress in the ledger | Rejected unbuilt: a consensus write for each piece, for something that decides nothing |
| Add it to the health call | Rejected unbuilt: three neighbours make that call every second, and it would grow with the roster |
| Each node remembers, and one asks the others when somebody looks | Chosen |

It costs two short locks a piece, and nothing for each byte. One survey serves all viewers for 1.5 s. Nodes report only
uploads that have no receipt, as ages and not times. The price is that a dead node's share is forgotten: in the browser
test a stalled bank turned from straggling to absent when the only node that had heard from it was killed.

The node makes every judgement and the page only draws, so the terminal and the browser cannot disagree, and the
forecast is tested in Go.

## A false alarm

The first forecast measured the pace over the last fifth of the deadline, and gave its verdict as soon as a fifth had
passed. On `workloads/busy-round.toml`, two rounds of four showed "At risk" for one sample, at 38 and at 46 receipts, and
both closed with 274 against a quorum of 240. The window still covered the first seconds, in which no upload can have
finished. No round is now called at risk in its first third, and a repeat of three rounds showed no false alarm.

## What banks were told

`/v1/status` began as one answer for everybody. That gave any bank each node's free disk, error messages and ledger role,
and the names of other banks whose pieces were missing. It also turned one bank's call into a call to every node. Banks now get
an answer from the ledger alone. So a bank whose piece is lost hears of it from the operator, not from its own status.

## Metrics

The aggregator runs in a deterministic simulation, so it does not import Prometheus, and a test holds it to that.
Requests are counted in one wrapper around the routes and writes in one around the store. Everything else is read at a
scrape. A node that is cut off leaves out its view of the round, or it would report a delay for ever.

## The search for secrets

Searching for every stretch of an update would take thousands of needles. The test's updates repeat six values, so one
needle finds any twelve in a row. The search does not cover the CKKS keys derived from the secret, or compressed copies;
that the node links no code to derive them is a separate test.
