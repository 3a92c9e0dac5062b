# Bug 49: A request to join that nobody confirmed gets the banks' secret

Status: mended.

## How it showed

The authority held back the answer to a stranger's request, as it was told to. The next renewal had the secret for that stranger all the
same.

## The cause

`deal` put the request on the register whether or not it was confirmed.

## The fix

`deal` refuses any request whose fingerprint is not in the cluster file. That includes nodes, operators and key holders, since a renewal
would give the stranger their certificate. The error does not print the fingerprint.

## The tests

`TestRequestThatNobodyConfirmedGetsNoSecretInALaterLetter`, and the script `deploy`.

## What it cost

The telephone calls come before the deal.

## The attack

By reading only: the cluster file and the banks' table, a wrong fingerprint and a missing one. Nothing was found.
