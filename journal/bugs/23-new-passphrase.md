# Bug 23: A new passphrase makes the newest keys unreadable, and `kit encrypt` leaves some in the clear

Status: mended.

## How it showed

A key that had arrived while the kit was read-only could not be read after `kit decrypt`. After `kit encrypt` it stayed in the clear, and
`check` called it encrypted.

## The cause

Such keys are in the state folder, of which those commands knew nothing. `kit decrypt` deleted the only key to them.

## The fix

`kit decrypt` keeps the lock's key as one more secret of the kit. `kit encrypt` covers the state folder, and a bank that opens its kit puts
what is left there under the present lock. `check` looks at every file. `kit encrypt` also removes temporary files that a crash has left,
and can be repeated with the same `--command`. Fetching the keys again from the letter was tried first, but a letter has only the newest
eight.

## The tests

In `cmd/sealedsum/testdata/keys-and-plans`, `a-new-passphrase-loses-no-key`, `check-calls-no-clear-key-encrypted` and
`encrypting-again-finishes-the-job`. `TestEncryptingAKitFinishesAfterAKillAtAnyStep` kills the command at each step, and runs it twice at once.

## What it cost

A kit that was once encrypted has one more file. A state folder that `kit encrypt` is not told of stays as it is until the bank's next call.

## The attack

An independent check read the code for kills and races between `kit encrypt`, `kit decrypt` and a key that arrives, and found no way to lose a key.
By running, it found that `kit encrypt` left a crash's temporary key file in the clear if that lay in the state folder. It now removes those too, and `encrypting-again-finishes-the-job` failed before.
A second check read this further mend, and found no fault. It ran nothing for it.
