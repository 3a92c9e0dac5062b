# Bug 398: A tied model needs more room than is promised

Status: fixed.

## How it showed

An independent tester of model files found it (files 15). With 60% of 68 million values in two tied tables, a fetch filled a state folder of the promised size.

## The cause

The scratch file only appended, and making the tables equal wrote them a second time.

## The fix

Values that are written again are sealed again where they are. The nonce is now a counter, and not the place in the file.

## The tests

The tester's script passes. `TestTheFileShowsNothingAndDamageIsNoticed` also checks the room now. It reads the file after each write, since the first version is no longer kept there.

## What it cost

Nothing that was noticed.

## The attack

An independent tester of the fixes played 70 million tied values with three overlapping submits, and killed one. The values were right. It did not measure the room.
