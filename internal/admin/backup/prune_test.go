package backup

import (
	"os"
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/durable"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// testPruning takes a backup of rounds 1 and 2. The next two have only round 2, and the first has lost its sums.
func testPruning(t *testing.T, f folder, k *kit.Kit) {
	next := must.Get(f.index())
	next.Ledger.Rounds = next.Ledger.Rounds[1:]
	for _, isLost := range []bool{true, false} {
		next.WithSums, next.LostSums = []round.Number{2}, nil
		if isLost {
			next.WithSums, next.LostSums = next.LostSums, next.WithSums
		}
		must.Do(f.replaceIndex(next))
		must.Do(Prune(string(f), k, 0))
		earlier, hasRound1 := must.Get(os.ReadDir(f.earlierPath())), durable.MayExist(f.consentsPath(1))
		if hasRound1 != isLost || len(earlier) > 0 != isLost {
			t.Errorf("with a loss %v, pruning keeps round 1: %v, and the indexes %v", isLost, hasRound1, earlier)
		}
	}
	if !must.Get(Open(string(f), k)).passesAudit() {
		t.Error("what is left fails its audit")
	}
}

func testMarks(t *testing.T, e *Export, k *kit.Kit) {
	marks, _, err := e.MarksAfter(k, nil, "there")
	must.Do(err)
	own := marks[""]
	_, first, _ := e.folder.manifest(e.policy, 1)
	if !own.PassedAudit || !own.HasModel {
		t.Errorf("a sound backup is marked %+v", own)
	}
	for name, edit := range map[string]func(*Mark){
		"its own past":       func(m *Mark) { m.Last, m.LastManifest = 1, first },
		"another round 1":    func(m *Mark) { m.Last = 1 },
		"another round 2":    func(m *Mark) { m.LastManifest = first },
		"a later round":      func(m *Mark) { m.Last = 3 },
		"another order":      func(m *Mark) { m.Orders++ },
		"another federation": func(m *Mark) { m.Genesis[0]++ },
	} {
		earlier := own
		edit(&earlier)
		if _, _, err := e.MarksAfter(k, Marks{"": earlier}, "there"); (err == nil) != (name == "its own past") {
			t.Errorf("following a backup with %s gives %v", name, err)
		}
	}
}
