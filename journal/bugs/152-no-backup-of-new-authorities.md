# Bug 152: A backup of the authority that follows the guides is useless after new certificate authorities

Status: mended.

## How it showed

An independent tester of the operator's tools found it. The authority's folder was backed up whenever the guides said so, the certificate authorities were replaced, and the folder was lost.
The restored folder could renew no certificate and send no key, so the federation would have ended when its certificates expired.

## The cause

The guides asked for a backup after `deal` and `key rotate`. They did not ask for one after `cert rotate`, which makes keys that are nowhere else.

## The fix

The procedure has a backup before the new certificates are sent out, and another after `cert retire`. Both commands say so first. The fault was in the procedure, and so is the fix: no program can make a copy on another disk by itself.

## The tests

`TestNewAuthorities` in `lab/guides` makes the second backup where the guide asks for it, loses the folder, and renews from the backup. It fails with the former guide, which has no such step. `authority.txtar` looks for the command's reminder.

## What it cost

Two more backups in that procedure.

## The attack

An independent check ran the tester's script with a backup after `cert retire`, as the guide now asks. The restored folder renewed the certificates. It found no fault.
It did not run a restore of the backup that is made after `cert rotate`, and nor does any test.
