# Bug 67: Replacing the certificate authorities stops a federation with key holders

Status: mended.

## How it showed

The guide left out the holders. With them, step 4 cut off those that had not renewed yet. And a round that stayed open could get no further receipt.

## The cause

Holders looked for a letter once an hour, and `bank list` did not show them. After a restart, holders deliver spare shares again, and one that had the share refused it for its retired signer.

## The fix

The guide names the holders. A holder looks for its letter after every new order, and `bank list` names those that have not taken it. A holder takes again a share that it already has.
One that lacks a share from under a retired authority still refuses it, since that authority's key may have leaked, and sits that round out. The guide says so.

## The tests

`cmd/sealedsum/testdata/holders-new-authorities.txtar` follows the guide.

## What it cost

One call by each holder after each order.

## The attack

By reading: a holder takes again only a share with the very header and signature that it has, so a retired authority can still invent no bank.
After a restore a holder noticed no new order, and so looked for its letter only once an hour: [bug 95](95-holder-orders-after-a-restore.md).
