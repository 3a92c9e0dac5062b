# Bug 113: Kept shares are sent under terms that the bank has given up

Status: mended.

## How it showed

A bank's upload failed. It then asked for a higher quorum, and submitted the same values again. Its claim had the new quorum, but the header of its shares still had the old one, and key holders go by the header.
If the first attempt had not got as far as its claim, lying nodes thus got a consent that the bank no longer gave.

## The cause

The bank used a kept encryption again without comparing its terms.

## The fix

The label of an encryption has the terms of its header, and the bank encrypts anew if they differ. Shares that had already left cannot be taken back.

## The test

`TestKeptSharesAreNotSentUnderTermsThatTheBankHasGivenUp` in `client`, which failed before.

## What it cost

One more optional field in the label. An upload with key holders that was cut off before an upgrade begins anew.

## The attack

An independent check read the fix, and found no fault. A label from before it has no terms, and so is not used for a new claim.
The other ways by which shares leave, in a fetch and after a duplicate, send only those of the upload that has the bank's receipt.
