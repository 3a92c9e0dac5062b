package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// midMerge plays a node that has just merged the last copies of two manifests, or,
// if shared, manifests that another node has too. Their parts are still there.
func midMerge(t *testing.T, shared bool, then func(*world, disk)) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScenario(1)
		s.MishapRate = 0
		w := newWorld(s, nil)
		defer w.end()
		w.oracle = newOracle(w)
		var disks []disk
		for i := range 2 {
			m := &machine{record: s.nodeRecord(i), drive: newDrive()}
			m.process = w.newProcess(m)
			w.machines, disks = append(w.machines, m), append(disks, disk{m.process})
		}
		var bundle []byte
		for n := range uint64(2) {
			manifest := fmt.Append(nil, "manifest ", n)
			hash := round.HashOf(manifest)
			w.oracle.register(item{hash: hash, kind: aManifest, round: round.Number(n)})
			header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n), uint64(len(manifest)))
			record := slices.Concat(header, hash[:], manifest)
			for _, k := range disks {
				_ = k.Put(fmt.Sprint("part-", n), record) // nothing fails here
			}
			bundle = append(bundle, record...)
		}
		if !shared {
			w.machines[1].scrap()
		}
		_ = disks[0].Put("bundle", bundle)
		then(w, disks[0])
	})
}

// What comes between the write of a bundle and the next step.
var interludes = []struct {
	name     string
	underWay bool
	play     func(*world, *disk)
}{
	{"nothing", true, func(*world, *disk) {}},
	{"a nanosecond", false, func(*world, *disk) { time.Sleep(time.Nanosecond) }},
	{"a restart", false, func(w *world, k *disk) {
		k.kill()
		k.process = w.newProcess(k.machine)
		k.machine.process = k.process
	}},
	{"a failed removal", false, func(w *world, k *disk) {
		w.stormy, w.MishapRate = true, 1
		_ = k.Remove("part-0")
		w.stormy = false
	}},
}

func TestRotExcusesADeletionOnlyDuringItsMerge(t *testing.T) {
	for _, c := range interludes {
		midMerge(t, true, func(w *world, k disk) {
			w.rotFile(k.machine, "bundle", w.dice())
			c.play(w, &k)
			_, _ = k.Remove("part-0"), k.Remove("part-1")
			if blamed := strings.HasPrefix(w.Violation, "deleted what is needed"); blamed == c.underWay {
				t.Errorf("after %s the verdict is %q", c.name, w.Violation)
			}
		})
	}
}

func TestRotSparesTheLastBundleOnlyDuringItsMerge(t *testing.T) {
	for _, c := range interludes {
		midMerge(t, false, func(w *world, k disk) {
			c.play(w, &k)
			w.rotFile(k.machine, "bundle", w.dice())
			if spared := len(k.drive.durable["bundle"].items) == 2; spared != c.underWay {
				t.Errorf("after %s, the bundle was spared: %t", c.name, spared)
			}
		})
	}
}
