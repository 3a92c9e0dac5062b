//go:build unix

package voter

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/node/voter/electorate"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

var (
	campaignFaults = flag.Int("faults", 16, "faults in each campaign")
	campaignSeed   = flag.Uint64("seed", 1, "seed for the campaigns' choice of faults")
)

// TestCampaign injects overlapping faults under load, and checks every answer.
// For a long run: go test -run Campaign -timeout 2h -faults 1000 -seed 7
func TestCampaign(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	t.Parallel()
	for _, size := range []int{3, 4, 6} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			k := &campaign{cluster: startCluster(t, size), rand: rand.New(rand.NewPCG(*campaignSeed, uint64(size)))}
			k.copies = map[*node][]string{}
			stopLoad := k.load()
			defer stopLoad()
			for i := range *campaignFaults {
				k.strike()
				// Often the next fault comes in the middle of recovery from this one.
				time.Sleep(k.moment([]time.Duration{100 * time.Millisecond, time.Second, 4 * time.Second}[k.rand.IntN(3)]))
				if i%8 == 7 {
					k.recover()
				}
			}
			k.recover()
			events := stopLoad()
			for _, n := range k.nodes {
				final, err := n.call(call{Keys: true, Timeout: patience})
				must(t, err)
				must(t, checkHistory(events, final.Keys))
			}
			t.Logf("%d faults, %d lost disks, %d answers checked, slowest recovery %v",
				*campaignFaults, k.losses, len(events), k.slowest.Round(time.Millisecond))
		})
	}
}

type campaign struct {
	*cluster
	rand           *rand.Rand
	copies         map[*node][]string
	down, draining []*node
	// forgetful has lost its disk and not yet caught up. Were a second disk lost
	// meanwhile, a write could be gone from every one, which nothing can survive.
	forgetful *node
	losses    int
	slowest   time.Duration
}

// load writes and reads through every node until the function returned is called.
func (k *campaign) load() func() []event {
	ctx, stop := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	var mu sync.Mutex
	var events []event
	began := time.Now()
	for worker := range 2 * len(k.nodes) {
		wg.Go(func() {
			for i := 0; clock.Sleep(ctx, 20*time.Millisecond); i++ {
				e := event{Sent: time.Since(began)}
				if rand.N(3) > 0 {
					e.Key = fmt.Sprint(worker, "/", i)
				}
				out, err := k.nodes[worker/2].call(call{Create: e.Key, Bytes: 100, Timeout: 3 * time.Second})
				e.outcome, e.Done = out, time.Since(began)
				if err == nil {
					mu.Lock()
					events = append(events, e)
					mu.Unlock()
				}
			}
		})
	}
	return func() []event {
		stop()
		wg.Wait()
		return events
	}
}

func (k *campaign) moment(limit time.Duration) time.Duration {
	return time.Duration(k.rand.Int64N(int64(limit)))
}

// some picks n nodes, and half the time the leader is the first.
func (k *campaign) some(n int) []*node {
	nodes := slices.Clone(k.nodes)
	k.rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if k.rand.IntN(2) == 0 {
		if i := slices.IndexFunc(nodes, func(n *node) bool { return n.status().Role == RoleLeader }); i > 0 {
			nodes[0], nodes[i] = nodes[i], nodes[0]
		}
	}
	return nodes[:n]
}

func (k *campaign) restart(nodes ...*node) {
	kill(nodes...)
	start(nodes...)
	k.announce(k.down, k.draining)
}

func (k *campaign) strike() {
	several := k.some(1 + k.rand.IntN(len(k.nodes)))
	one := several[0]
	switch k.rand.IntN(17) {
	case 0:
		kill(one)
	case 1:
		k.restart(one)
	case 2:
		k.restart(several...)
	case 3: // crashes at whatever step of rejoining
		for range 3 {
			k.restart(several...)
			time.Sleep(k.moment(200 * time.Millisecond))
		}
	case 4:
		k.restart(k.nodes...)
	case 5:
		one.signal(syscall.SIGSTOP)
	case 6:
		k.isolate(several...)
	case 7:
		k.note("cut the links from %v to %v", one, several[1:])
		for _, n := range several[1:] {
			k.network.block(one.name, n.name)
		}
	case 8:
		k.mend()
	case 9:
		k.down, k.draining = nil, nil
		if k.rand.IntN(2) == 0 {
			kill(one)
			k.down = []*node{one}
		} else {
			k.draining = several[:(len(several)+1)/2]
		}
		k.announce(k.down, k.draining)
	case 10:
		kill(several...)
		for _, n := range several {
			k.keepCopy(n)
		}
		k.restart(several...)
	case 11: // whoever is cut off now will need the leader's snapshot
		k.note("churn through %v", one)
		one.churn(churn{Keys: 6000, Timeout: 4 * time.Second})
	case 12:
		if one.current() != nil {
			one.signal(syscall.SIGCONT)
			one.close()
		}
	case 13:
		k.ambush()
	default:
		k.loseDisk(several)
	}
}

// ambush leaves the last writes on a bare majority, takes one of its disks, and
// lets that node meet only the voters that missed the writes.
func (k *campaign) ambush() {
	k.recover()
	voters := slices.DeleteFunc(k.some(len(k.nodes)), func(n *node) bool { return !n.votes() })
	if len(voters) < 3 {
		return
	}
	forgetful, ignorant := voters[0], voters[len(voters)/2+1:]
	kill(ignorant...)
	time.Sleep(time.Second + k.moment(2*time.Second))
	k.isolate(append(ignorant, forgetful)...)
	k.loseDisk(append([]*node{forgetful}, ignorant...))
	time.Sleep(k.moment(4 * time.Second))
}

func (k *campaign) keepCopy(n *node) {
	k.copies[n] = append(k.copies[n], n.copyDisk())
	if len(k.copies[n]) > 3 {
		i := k.rand.IntN(3)
		os.RemoveAll(k.copies[n][i])
		k.copies[n] = slices.Delete(k.copies[n], i, i+1)
	}
}

// loseDisk restarts the nodes, one of them on an old or empty disk.
func (k *campaign) loseDisk(nodes []*node) {
	if k.forgetful == nil || k.forgetful.votes() {
		k.forgetful = nodes[0]
	}
	nodes = append(nodes[1:], k.forgetful)
	kill(nodes...)
	choices := append([]string{""}, k.copies[k.forgetful]...)
	k.forgetful.restoreDisk(choices[k.rand.IntN(len(choices))])
	k.losses++
	k.restart(nodes...)
}

func (k *campaign) mend() {
	k.heal()
	for _, n := range k.nodes {
		n.signal(syscall.SIGCONT)
	}
	start(k.nodes...)
	k.announce(k.down, k.draining)
}

// recover ends all faults. With no operator, every node must then work again.
func (k *campaign) recover() {
	began := time.Now()
	k.down, k.draining = nil, nil
	k.mend()
	k.await("all votes are placed and every node works", func() bool {
		voting := 0
		for _, n := range k.nodes {
			s := n.status()
			if s.Leader == "" || s.Role == RoleWaiting || s.Role == RoleLearner ||
				len(s.Voters) != electorate.WantedVoters(len(k.nodes)) {
				return false
			}
			if _, err := n.call(call{Timeout: time.Second}); err != nil {
				return false
			}
			if s.Role != RoleNone {
				voting++
			}
		}
		return voting == electorate.WantedVoters(len(k.nodes))
	})
	k.forgetful, k.slowest = nil, max(k.slowest, time.Since(began))
}
