# Bug 422: Behind one full link, no bank gets a receipt in time

Status: open.

An independent tester of overload found it (stress 1).

Of 72 banks behind a link that carries 24 updates by the deadline, none had a receipt by then. The door times a piece only once it has arrived, so it lets everybody in.
No fix has been tried, and the project has no test of it yet.
