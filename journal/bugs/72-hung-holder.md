# Bug 72: One holder's hung disk keeps the others from catching up

Status: mended.

## How it showed

With five of seven holders well, a round did not publish for minutes, because the first holder's disk hung.

## The cause

A node asked the holders for spare shares in the order of their seats, and waited for the first for all the time that it had.

## The fix

A node first asks the holders that have just answered, and gives each 4 s.

## The tests

`TestAHolderWhoseDiskHangsKeepsNoOtherFromCatchingUp`.

## What it cost

Nothing.

## The attack

By reading only: several hung holders, and one that hangs after it has answered. Each costs 4 s, and a catch-up that runs out of time starts again where it stopped. Nothing was found.
