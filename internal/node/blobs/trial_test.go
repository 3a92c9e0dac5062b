package blobs

import (
	"testing"
	"testing/synctest"
	"time"
)

// slowReads takes as long over a read as the file's name says.
type slowReads struct{ Disk }

func (slowReads) Get(name string, _ []byte) ([]byte, error) {
	length, err := time.ParseDuration(name)
	time.Sleep(length)
	return nil, err
}

func TestADiskIsSilentOnlyWhileNoReadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(Config{Disk: slowReads{}})
		go s.disk.Get("1m", nil)
		go s.disk.Get("19s", nil)
		for _, want := range []time.Duration{time.Second, 21 * time.Second, 0} {
			time.Sleep(20 * time.Second)
			synctest.Wait()
			if s.ReadSilence() != want {
				t.Errorf("the silence is %s, not %s", s.ReadSilence(), want)
			}
		}
	})
}
