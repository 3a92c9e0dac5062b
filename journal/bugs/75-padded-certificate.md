# Bug 75: One bank pads its certificate to 1.5 MB

Status: mended.

## How it showed

A bank put zeros after the authority's signature in its certificate. A key holder could then never catch up, and the ledger kept the certificate in a complaint, which every status hashed.

## The cause

Go's parser passes over those bytes, so the certificate verified, and only the size of a request bounded it.

## The fix

`Credentials.signerOf`, through which every signature goes, refuses a certificate that is more than 32 bytes longer than its signed part and its signature.

## The tests

`TestBankCannotPadItsCertificateIntoTheLedger` and `TestPaddedCertificateKeepsNoHolderFromCatchingUp` in `lab/liar`.

## The cost

None.

## The attack

By reading only. All but 32 bytes of a certificate are now what the authority signed, or its signature. Nothing was found.
