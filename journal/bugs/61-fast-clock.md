# Bug 61: A renewal from a fast clock makes every node unreachable

Status: mended.

## How it showed

Every node replaced its certificate with one that was not valid yet, and then nobody could publish a better one.

## The cause

A kit checked only the end of a certificate.

## The fix

`publish` and every kit refuse a certificate that has not begun. `cert trust` refuses such an authority, whose certificates would have done
the same.

## The tests

`TestNoKitGivesUpAValidCertificateForOneThatIsNotValidYet` and `TestNoKitTrustsAnAuthorityThatIsNotValidYet`.

## What it cost

Authorities that were made by a fast clock can be trusted only once their time has come.

## The attack

By reading: once the clock is set, the authority's editions and key numbers stay ahead of it, and go on rising. That did harm only together with an old backup, which is in [bug 22](22-old-authority.md).
