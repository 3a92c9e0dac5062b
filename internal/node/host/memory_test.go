package host

import (
	"fmt"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func files(texts map[string]string) fstest.MapFS {
	root := fstest.MapFS{}
	for name, text := range texts {
		root[name] = &fstest.MapFile{Data: []byte(text)}
	}
	return root
}

func meminfo(totalGB, availableGB float64) string {
	return fmt.Sprintf("MemTotal: %.0f kB\nMemFree: 1 kB\nMemAvailable: %.0f kB\n", totalGB*1e9/1024, availableGB*1e9/1024)
}

func borrowAll(s *Surplus) (megabytes int) {
	for s.Borrow(1e6) {
		megabytes++
	}
	return megabytes
}

func TestTheSurplusFollowsTheMachineAndTheContainer(t *testing.T) {
	for name, c := range map[string]struct {
		files map[string]string
		want  int
	}{
		"no /proc":          {nil, 0},
		"the planned size":  {map[string]string{"proc/meminfo": meminfo(4, 3)}, 0},
		"twice that":        {map[string]string{"proc/meminfo": meminfo(8, 7)}, 3000},
		"a crowded machine": {map[string]string{"proc/meminfo": meminfo(128, 30)}, 0},
		"a container": {map[string]string{
			"proc/meminfo": meminfo(128, 100), "proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "6000000000\n",
		}, 1500},
		"a limit further up": {map[string]string{
			"proc/meminfo": meminfo(128, 100), "proc/self/cgroup": "0::/a/b\n",
			"sys/fs/cgroup/a/b/memory.max": "max\n", "sys/fs/cgroup/a/memory.high": "6000000000\n",
		}, 1500},
		"a crowded container": {map[string]string{
			"proc/meminfo": meminfo(128, 100), "proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "16000000000\n",
			"sys/fs/cgroup/memory.stat": "anon 10000000000\nfile 1\nshmem 3000000000\n",
		}, 0},
		"a container of version 1": {map[string]string{
			"proc/meminfo": meminfo(128, 100), "proc/self/cgroup": "5:cpu,cpuacct:/docker/x\n4:memory:/docker/x\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "8000000000\n",
			"sys/fs/cgroup/memory/memory.stat":           "total_cache 7000000000\ntotal_rss 1000000000\n",
		}, 3000},
	} {
		if got := borrowAll(NewSurplus(files(c.files))); got != c.want {
			t.Errorf("%s: lent %d MB, want %d", name, got, c.want)
		}
	}
}

func TestTheSurplusStopsWhileOthersTakeTheMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := files(map[string]string{"proc/meminfo": ""})
		s := NewSurplus(root)
		for _, availableGB := range []float64{7, 1.9, 2.1} {
			root["proc/meminfo"].Data = []byte(meminfo(8, availableGB))
			time.Sleep(readingLasts)
			lends := s.Borrow(3e9)
			if lends != (availableGB > 2) {
				t.Fatalf("with %v GB available, it lends: %v", availableGB, lends)
			} else if lends {
				s.Return(3e9)
			}
		}
	})
}
