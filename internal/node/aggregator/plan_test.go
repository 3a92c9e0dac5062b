package aggregator

import (
	"fmt"
	"testing"

	"github.com/sealedsum/sealedsum/internal/admin/sizing"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/residue"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestThePlannedDiskIsEnoughWithAReplicaDeadAndAFifthLessIsNot(t *testing.T) {
	// Manifests, signatures and notes have another part of the plan.
	const banks, smallFiles = 3, updateBytes
	for _, isLarge := range []bool{false, true} {
		for _, part := range []float64{1, 0.8} {
			t.Run(fmt.Sprint("large ", isLarge, ", ", part), func(t *testing.T) {
				t.Parallel()
				shape := clusterShape{nodes: 3, banks: banks, quorum: banks, before: func(x *wholeNodes) {
					p := must.Get(residue.New(x.genesis.Settings.Key.Residue))
					all := float64(p.Ciphertexts())
					for _, disk := range x.disks {
						disk.capacity = int64(part*sizing.Load{Params: p}.StoreBytes(banks, all, all, all, isLarge)) + smallFiles
						disk.lacksLinks = !isLarge // The plan allows for a result that is copied, or cannot share its file.
					}
					if isLarge {
						asLarge(0)(x)
					}
				}}
				withWholeNodes(t, shape, func(x *wholeNodes) {
					x.stop(nodeName(2))
					if isEnough := x.outlastsRetention(banks); isEnough != (part == 1) {
						x.Errorf("the disks are enough: %t\n%s", isEnough, x.describe())
					}
				})
			})
		}
	}
}

func (x *wholeNodes) outlastsRetention(banks int) bool {
	for n := round.Number(1); n <= policy.DefaultRetainRounds+2; n++ {
		for bank := range banks {
			if !x.within(mendingTime/10, func() bool { return x.submit(n, bank) == nil }) {
				return false
			}
		}
		x.mustRead(n)
	}
	return true
}
