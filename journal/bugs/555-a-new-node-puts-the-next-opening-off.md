# Bug 555: Nodes that missed an opening put the next one off

Status: partly fixed.

An independent tester of the fixes ran three nodes with a cadence of 70 s, and replaced two of them between rounds. Round 2 opened after 99 s, although all nodes were well. Two new disks did the same.

**The cause.** A node that starts times the newest round from zero, and compared that age with the others' only while the round was open. An opening needs two clocks.

**The fix.** A node also compares until the cadence has passed, and saves a corrected age. The tester's case then opened after 70 s in five runs of five. `TestNodesThatMissedAnOpeningDoNotPutTheNextOff` has three cases, which all failed before.

**The cost.** Between rounds, each node probes its neighbours once more every 10 s. The fix has not been attacked.

**What is open.** A node believes only an age that two others report. So of three nodes, one that gets a new disk while another is dead still puts the opening off, by up to one cadence.
To believe one was not tried, since that node could then open rounds early. `TestANewDiskBesideADeadNodeDoesNotPutTheNextOpeningOff` is expected to fail.
