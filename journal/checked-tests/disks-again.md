# The changed test of a read-only kit

`TestANodeWithAReadOnlyKitCatchesUpFromAnEmptyDisk` changed with the mend of [bug 101](../bugs/101-read-only-kit-loses-its-renewal.md). **It is as strict as it was.**

- It now publishes the renewal. That is right: the old form put it only on the disk that it then wiped, so no fix could have passed.
- It starts the node again if the others gave no renewal in time, as the shipped units do. Any other failure ends it, and the node must still become ready within the same patience.
- With the fix taken out, the new form fails with the old symptom. That was run once.
- As root, neither form had a read-only kit. `TestANodeWithAKitThatIsMountedReadOnlyCatchesUpFromAnEmptyDisk` now has one.

The mend of [bug 110](../bugs/110-planned-disks-fill-in-slow-rounds.md) changed no test.
