package host

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestLeisureNeedsIdleCoresThatAreAllTheNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root, busy, idle, stolen := fstest.MapFS{}, 0, 0, 0
		l := NewLeisure(root)
		for _, c := range []struct {
			busy, idle, stolen, otherCores int
			want                           bool
		}{{70, 20, 10, 0, true}, {70, 5, 25, 0, false}, {85, 15, 0, 0, true}, {50, 50, 0, 1, false}} {
			busy, idle, stolen = busy+c.busy, idle+c.idle, stolen+c.stolen
			cores := strings.Repeat("\ncpu0", runtime.GOMAXPROCS(0)+c.otherCores)
			root["proc/stat"] = &fstest.MapFile{Data: fmt.Appendf(nil, "cpu %d 0 0 %d 0 0 0 %d%s", busy, idle, stolen, cores)}
			time.Sleep(leisureSpan)
			if l.HasSome() != c.want {
				t.Errorf("%+v: got the opposite", c)
			}
		}
	})
}
