package blobs

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/blobs/blobstest"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

func TestADiskThatHangsForOneFileIsUnfitUntilThatEnds(t *testing.T) {
	for _, use := range []func(*fixture){
		func(x *fixture) { must.Get(x.Load(theResult, nil)) }, func(x *fixture) { must.Do(x.Put(theResult, content)) },
	} {
		onMemoryDisk(t, round.Retired, func(t *testing.T, x *fixture, disk *blobstest.Disk) {
			disk.Intercept(func(_ blobstest.Operation, name string) error {
				if name == theResult.name() {
					time.Sleep(3 * hungFileAfter)
				}
				return nil
			})
			go use(x)
			for i, isUnfit := range []bool{false, true, false} {
				time.Sleep(hungFileAfter)
				synctest.Wait()
				must.Do(x.Trial(content))
				if err := cmp.Or(x.ReadError(), x.WriteError()); (err != nil) != isUnfit {
					t.Errorf("at look %d, the disk's state is %v", i, err)
				}
			}
		})
	}
}
