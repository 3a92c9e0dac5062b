# Bug 333: an unreadable note lets `fetch` delete the base in use

Status: fixed.

It has the same finder, cause, fix and test as [bug 332](332-a-failed-read-deletes-a-base.md) (leads 11).
