# Bug 126: A voucher lapses though its node's certificate was renewed

Status: mended.

## How it showed

An independent check found it by reading, and then showed it on a simulated clock. A node vouched for a closed round, and took in a renewal. The round was still unpublished when the old certificate ended, as after a long outage of its other replicas.
The voucher in the ledger then no longer counted, and the node never signed another. Until it was restarted, it was of no use to that round.

## The cause

The node signed again only if its serial number had changed. But a renewal keeps the key, and all the certificates of one key have the same serial number. The test for this case renewed with a new key.

## The fix

The node signs again whenever its certificate is another one.

## The tests

`TestAVoucherOutlivesTheRenewalOfItsKeysCertificate`, which fails without the fix.

## The cost

One more write to the ledger, if a renewal comes while a round is closed.

## The attack

An independent check read the fix, and found nothing. It looked at a renewal between the reading of the certificate and the signing, which costs one more signature, and at whether the node could sign again and again.
