# Bug 80: A crash while new private keys arrive leaves a kit that does not open

Status: mended.

## How it showed

After a kill, the kit's certificate and key did not go together.

## The cause

They are installed in two steps, and nothing finished the second.

## The fix

Opening the kit finishes it.

## The tests

`TestAKitOpensAfterACrashBetweenItsNewCertificateAndItsNewKey`.

## What it cost

Nothing.

## The attack

By reading only: a crash after each of the renames in taking a letter. Opening the kit, or the same letter again, finishes the job. Nothing was found.
