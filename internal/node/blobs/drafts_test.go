package blobs

import (
	"testing"

	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestTheKeySumsOfAManifestAreFoundAmongThoseThatCameLate(t *testing.T) {
	t.Parallel()
	var all []round.KeySum
	for seat := range 7 {
		all = append(all, round.KeySum{Seat: seat})
	}
	for seats := range 1 << len(all) {
		published := new(record.Manifest)
		for _, sum := range all {
			if seats>>sum.Seat&1 == 1 {
				published.KeySums = append(published.KeySums, sum)
			}
		}
		if published.Seal(); !pickKeySums(new(record.Manifest), all, published.Hash()) {
			t.Errorf("the seats %07b are not found", seats)
		}
	}
}

// Bug 212. The finished file has rotted since it was written, and nothing has read it.
func TestADraftOutlastsAFinishedFileThatHasRotted(t *testing.T) {
	x := newFixture(t, round.Retired)
	finished := consentsFile(round.GroupID{Round: 1})
	must.Do(x.real.Put(draftName(1, "0"), withChecksum(consentsContent())))
	must.Do(x.Put(finished, consentsContent()))
	x.rot(finished)
	must.Do(x.deleteDrafts(1))
	if x.draft(1, "0") == nil {
		t.Fatal("the only sound copy on this disk is deleted")
	}
	must.Do(x.Put(finished, consentsContent()))
	must.Do(x.deleteDrafts(1))
	if x.draft(1, "0") != nil {
		t.Error("the draft stays beside a sound file")
	}
}
