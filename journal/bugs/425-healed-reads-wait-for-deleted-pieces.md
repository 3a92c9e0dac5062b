# Bug 425: A replica whose reads have healed waits for deleted pieces

Status: open.

An independent tester of storage found it (storage 3).

While a partial sum cannot be read, a replica starts a running sum from nothing. Once the disk heals, it goes on waiting for the pieces in that partial sum, which it has deleted. The round publishes if those banks send again.
`situation.next` should start again if the disk has a later sum than the running one began with. The project has no test of it yet.
