# Bug 86: Seven smaller faults of the command

Status: mended.

## How it showed

1. `fetch --out LINK` replaced the link.
2. A repeated `model add` ignored another setting.
3. `--retry-for 0` waited for ever.
4. A kit that had slept through new authorities was stuck.
5. A lost key file never came back, and `check` said that nothing was missing.
6. `revoke --operator` took a misspelt name without a word.
7. The first `fetch --model` ignored SIGTERM.

## The cause

Each was a case that nobody had tried.

## The fix

1. It writes to the link's file.
2. It is refused.
3. It tries once.
4. `cert trust` takes the renewal too.
5. A bank that lacks a key reads its last letter again, and so does `check`.
6. It warns unless the cluster has a record of that operator or key holder.
7. Opening a kit takes a context.

## The tests

In `cmd/sealedsum/testdata/keys-and-plans`, `fetch-writes-through-a-link`, `adding-a-model-again-ignores-no-setting`,
`no-time-to-retry-is-not-for-ever` and, for 6 and 7, `an-outage-makes-no-update-bad`. The script `authority` shows 4, and
`TestAKitGetsBackAKeyWhoseFileItHasLost` shows 5.

## What it cost

`check` downloads the bank's letter each time. A letter has only the newest eight keys, so an older one must come from a backup.

## The attack

Only 3, 5 and 7 were read, and nothing was run. A letter that is read again gives back keys, and cannot change the certificate. Nothing was found.
