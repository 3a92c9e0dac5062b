package fold

import "testing"

func TestReplicaChoosesWhatToDo(t *testing.T) {
	at := func(receipts, missing int) *progress { return &progress{receipts, missing} }
	for when, c := range map[string]struct {
		situation
		want action
	}{
		"two nodes agree on a newer sum": {situation{due: 4, canCopy: true, isOnDuty: true, running: at(3, 0)}, copySum},
		"a standby can copy":             {situation{due: 4, canCopy: true}, copySum},
		"a standby has nothing to copy":  {situation{due: 4}, rest},
		"a standby's copy has failed":    {situation{due: 4, copyFailed: true}, startSum},
		"it has the last sum": {
			situation{held: 4, due: 4, isClosed: true, isOnDuty: true, running: at(4, 0)}, rest,
		},
		"its group closed empty":           {situation{isClosed: true, isOnDuty: true}, rest},
		"it has just started":              {situation{held: 2, due: 2, isOnDuty: true}, startSum},
		"it is past a sum that it lost":    {situation{due: 2, isOnDuty: true, running: at(3, 0)}, startSum},
		"it is past a sum that it holds":   {situation{held: 2, due: 2, isOnDuty: true, running: at(3, 0)}, foldPieces},
		"a checkpoint is ahead of it":      {situation{due: 4, isOnDuty: true, running: at(3, 0)}, foldPieces},
		"it has not tried a missing piece": {situation{due: 4, isOnDuty: true, running: at(4, 1)}, foldPieces},
		"a piece is still missing": {
			situation{due: 4, isOnDuty: true, running: at(4, 1), hasFolded: true}, awaitPieces,
		},
		"it has reached the checkpoint": {situation{due: 4, isOnDuty: true, running: at(4, 0), hasFolded: true}, storeSum},
		"it has reached the close": {
			situation{held: 2, due: 4, isClosed: true, isOnDuty: true, running: at(4, 0), hasFolded: true}, storeSum,
		},
		"it has folded all, and owes none": {
			situation{held: 4, due: 4, isOnDuty: true, running: at(5, 0), hasFolded: true}, awaitReceipts,
		},
	} {
		if got := c.next(); got != c.want {
			t.Errorf("when %s, it chooses to %s, want to %s", when, got, c.want)
		}
	}
}

func TestReplicaFoldsNoFurtherThanTheSumThatItOwes(t *testing.T) {
	owing, free := situation{held: 2, due: 4}, situation{held: 4, due: 4}
	if owing.foldLimit(7) != 4 || free.foldLimit(7) != 7 {
		t.Errorf("of 7 receipts it folds %d while it owes a sum of 4, and %d afterwards",
			owing.foldLimit(7), free.foldLimit(7))
	}
}
