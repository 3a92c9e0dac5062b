package voter

import (
	"context"
	"crypto/sha256"
	"flag"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var measure = flag.Bool("measure", false, "take the figures in journal/ledger-voters.md")

func measuring(t *testing.T) {
	if !*measure {
		t.Skip("run with -measure")
	}
}

func spread(t *testing.T, what string, samples int, sample func() time.Time) {
	var times []time.Duration
	for range samples {
		times = append(times, time.Since(sample()).Round(time.Millisecond))
	}
	slices.Sort(times)
	t.Logf("%s: median %v, worst %v of %d", what, times[samples/2], times[samples-1], samples)
}

// Each sample has a cluster of its own, since it must first have been idle for a while.
func TestMeasureIdleRecovery(t *testing.T) {
	measuring(t)
	for what, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(what, func(t *testing.T) {
			var clusters []*cluster
			for range 5 {
				clusters = append(clusters, startWithThreeVoters(t))
			}
			time.Sleep(9 * time.Second)
			spread(t, "next write after an idle leader is "+what, len(clusters), func() time.Time {
				c := clusters[0]
				clusters = clusters[1:]
				leader := c.leader()
				leader.current().doomed.Store(true)
				began := time.Now()
				leader.signal(signal)
				c.write(c.nodes[3])
				return began
			})
		})
	}
}

func TestMeasureRecovery(t *testing.T) {
	measuring(t)
	t.Parallel()
	began := time.Now()
	c := startWithThreeVoters(t)
	t.Logf("first start: %v", time.Since(began))
	voters, client := c.nodes[:3], c.nodes[3]
	settle := func() {
		start(voters...)
		for _, n := range voters {
			n.signal(syscall.SIGCONT)
		}
		c.awaitVoters(voters...)
		time.Sleep(time.Second)
	}
	for what, fault := range map[string]func(*node){
		"killed": func(n *node) { kill(n) }, "paused": func(n *node) { n.signal(syscall.SIGSTOP) }, "closed": (*node).close,
	} {
		spread(t, "next write after the leader is "+what, 12, func() time.Time {
			settle()
			leader := c.leader()
			began := time.Now()
			fault(leader)
			c.write(client)
			return began
		})
	}
	for _, size := range []string{"small", "30 MB"} {
		for n := 1; n <= 3; n++ {
			spread(t, strconv.Itoa(n)+" of 3 restarted, until all vote, ledger "+size, 7, func() time.Time {
				settle()
				leader := c.leader()
				victims := append(slices.DeleteFunc(slices.Clone(voters), func(n *node) bool { return n == leader }), leader)[:n]
				kill(victims...)
				began := time.Now()
				start(victims...)
				c.awaitVoters(voters...)
				return began
			})
		}
		must(t, client.churn(churn{Keys: 10_000, Bytes: 3000, Keep: true, Timeout: patience}))
	}
}

func TestMeasureGrowth(t *testing.T) {
	measuring(t)
	t.Parallel()
	c := startWithThreeVoters(t)
	n := c.leader()
	for round := 1; round <= 40; round++ {
		began := time.Now()
		must(t, c.nodes[3].churn(churn{Keys: 10_000, Bytes: 3000, Timeout: patience}))
		took := time.Since(began).Round(time.Millisecond)
		time.Sleep(5*time.Second - took)
		if round%5 == 0 {
			var bytes int64
			filepath.Walk(n.cfg.Dir, func(_ string, info fs.FileInfo, err error) error {
				if err == nil {
					bytes += info.Size()
				}
				return nil
			})
			status, _ := os.ReadFile("/proc/" + strconv.Itoa(n.current().cmd.Process.Pid) + "/status")
			memory := regexp.MustCompile(`Rss(Anon|File):\s*\d+ kB`).FindAllString(string(status), -1)
			t.Logf("round %d took %v: database %d MB, folder %d MB, %s", round, took, n.status().DBBytes>>20, bytes>>20,
				strings.Join(strings.Fields(strings.Join(memory, " ")), " "))
		}
	}
	for _, n := range c.nodes {
		if repairs := n.status().Repairs; repairs > 0 {
			t.Errorf("%v took its sound copy for damaged %d times", n, repairs)
		}
	}
}

func TestMeasureElectionsUnderLoad(t *testing.T) {
	measuring(t)
	c := startCluster(t, 3)
	before := c.leader().status().Term
	moved := make(chan int64)
	for i, n := range c.nodes {
		go func() {
			var bytes int64
			n.post("/saturate", patience, saturation{2 * i, n.cfg.Dir, time.Minute}, &bytes)
			moved <- bytes
		}()
	}
	began := time.Now()
	spread(t, "write under load", 300, func() time.Time {
		time.Sleep(min(150*time.Millisecond, time.Minute-time.Since(began)))
		sent := time.Now()
		c.write(c.nodes[0])
		return sent
	})
	t.Logf("%d MB/s of bulk data, %d elections", (<-moved+<-moved+<-moved)/60e6, c.leader().status().Term-before)
}

// saturation pins a node to two cores, where 64 streams receive over TLS, hash, write and sync.
type saturation struct {
	FirstCore int
	Dir       string
	For       time.Duration
}

func init() { http.Handle("/saturate", handle(saturation.run)) }

func (s saturation) run() (int64, error) {
	var cores unix.CPUSet
	cores.Set(s.FirstCore)
	cores.Set(s.FirstCore + 1)
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		unix.SchedSetaffinity(id, &cores)
	}
	var moved atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if f, err := os.CreateTemp(s.Dir, "bulk"); err == nil {
			n, _ := io.Copy(io.MultiWriter(f, sha256.New()), r.Body)
			f.Sync()
			f.Close()
			os.Remove(f.Name())
			moved.Add(n)
		}
	}))
	defer server.Close()
	server.Client().Transport.(*http.Transport).MaxIdleConnsPerHost = 64
	ctx, cancel := context.WithTimeout(context.Background(), s.For)
	defer cancel()
	piece := strings.Repeat("p", 2<<20)
	for range 64 {
		go func() {
			for ctx.Err() == nil {
				if resp, err := server.Client().Post(server.URL, "", strings.NewReader(piece)); err == nil {
					resp.Body.Close()
				}
			}
		}()
	}
	<-ctx.Done()
	return moved.Load(), nil
}
