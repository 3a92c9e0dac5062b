# Bug 554: A receipt or an order waits for ever for a third witness that has died

Status: fixed.

CI found it, in `TestWorkloads/faults-for-good`. One of four nodes was dead, and a second died as the last bank's receipt was being confirmed. The round published with that bank, whose `submit` never ended. Six more runs did not show it.

**The cause.** Each confirmation says how many are needed. The two survivors had said three, before they noticed the second death. A moment later they would have said two, but a node that had agreed was never asked again. An operator's order had the same fault.

**The fix.** While witnesses are lacking, a node that asked for three is asked again. Its new answer is the one that a repeated command would have got, so no receipt is weaker.

`TestAReceiptIsConfirmedIfItsThirdWitnessOfFourDies` and `TestAnOrderIsConfirmedIfItsThirdWitnessOfFourDies` both failed before. The workload is unchanged.

**The cost** is up to two more calls for each retry, and none while enough nodes answer.

**The attack** saw rounds go on after two deaths in turn, and did not aim at this race.
