# Bug 100: The guide had banks consent to new holder keys that they could not yet see

Status: mended.

## How it showed

In writing a test of the guide. It said that each bank checks the cards and runs `key accept`, and that an operator then publishes the file.
But `key show` lists only the keys in a kit, and the new key came only once it was published. So a bank could only have consented
to an id that the authority gave it. Whoever made the key could have put in cards of their own.

## The cause

The guide left out a step.

## The fix

Each bank first takes in the authority's file with `join accept`, and then compares the cards and consents. The guide gives the commands.

## The tests

`TestNewHolderKeys` in `lab/guides` finds each holder's fingerprint in what every bank is shown before it consents. It also shows that rounds go on
between that and the publication. It fails if the guide lacks those commands.

## The cost

The file goes to every bank, and not only to an operator. `key accept` still takes the id of a key that the kit does not have, so the check remains the bank's own duty.

## The attack

An independent check ran `TestNewHolderKeys` once. It also had banks take the file in with `join accept`, and not consent. A bank then submitted to the round under the old key,
and refused the first under the new one with `terms`, so taking the file in is no consent.

By reading: a key's id covers the cards and the threshold, and a card's fingerprint covers both of its keys. A later key with the same unaccepted holders is compared with the last key
that the bank agreed to, and so is refused too. The id has 128 bits, so whoever makes keys could find two with one id in about 2^64 tries. That was not followed up.
