package remote

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/record"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// readAll runs a download in which serve stands for each request. It returns how
// long that took by the test's own clock, and how many requests were repeated.
func readAll(
	t *testing.T, info *api.RoundInfo, serve func(ctx context.Context, node round.NodeName, shard int),
) (took time.Duration, repeated int) {
	replies := map[string]*reply{}
	var addresses []api.Address
	for _, replicas := range info.PieceReplicas {
		url := "https://" + string(replicas[0])
		replies[url], addresses = &reply{}, append(addresses, api.Address{Name: replicas[0], URL: url})
	}
	tr, began := scripted(replies, addresses...).newTransfer(info, nil), time.Now()
	tr.pace.lateness = lateDownload
	var requests atomic.Int64
	err := tr.run(t.Context(), tr.allShards(),
		window{firstUploadWindow, maxUploadWindow}, func(ctx context.Context, r shardRequest) error {
			return tr.onReplica(ctx, r, func(ctx context.Context, node Node) error {
				requests.Add(1)
				serve(ctx, tr.nodes.nameOf(node), r.shard)
				return ctx.Err()
			})
		})
	if err != nil {
		t.Fatal(err)
	}
	return time.Since(began), int(requests.Load()) - len(info.PieceReplicas)
}

func TestATransferLeavesTwoSlowReplicasOfOneShard(t *testing.T) {
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			took, _ := readAll(t, infoFor(12, 1, 60), func(ctx context.Context, node round.NodeName, _ int) {
				clock.Sleep(ctx, 50*time.Millisecond)
				if node == "node-003" || node == "node-004" {
					clock.Sleep(ctx, time.Minute)
				}
			})
			if took > 2*time.Second {
				t.Errorf("the download took %s", took)
			}
		})
	}
}

// The standby has to get the shard from the slow replicas first, so it is late too.
func TestABankStaysWithAStandbyRatherThanGoBack(t *testing.T) {
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			info, ready := infoFor(12, 1, 60), time.Now().Add(8*time.Second)
			took, _ := readAll(t, info, func(ctx context.Context, node round.NodeName, shard int) {
				replicas := info.PieceReplicas[shard]
				clock.Sleep(ctx, 50*time.Millisecond)
				if node == "node-003" || node == "node-004" {
					clock.Sleep(ctx, time.Minute)
				} else if replicas[0] == "node-003" {
					clock.Sleep(ctx, time.Until(ready))
				}
			})
			if took > 9*time.Second {
				t.Errorf("the download took %s", took)
			}
		})
	}
}

func TestTheWaitForAStoppedNodeDoesNotMakeTheLinkSeemSlow(t *testing.T) {
	p, at := pace{lateness: lateUpload}, time.UnixMilli
	p.start("stopped", at(0))
	p.start("well", at(0))
	p.end("well", at(0), at(10), true)
	p.start("stopped", at(90))
	// The first request is late, and is moved.
	p.end("stopped", at(0), at(2000), false)
	p.start("well", at(2000))
	p.end("well", at(2000), at(2010), true)
	if left := p.timeLeft("stopped", at(90), at(2090), 0); left > 0 {
		t.Errorf("the second request is as late as the first was, and gets another %v", left)
	}
}

func TestABankWithASlowLinkRepeatsNothing(t *testing.T) {
	const steps = 20
	for _, perShard := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 20 * time.Second} {
		for range 20 {
			synctest.Test(t, func(t *testing.T) {
				var mu sync.Mutex
				var shares float64
				// The requests share the link, and some get ten times as much of it as others.
				_, repeated := readAll(t, infoFor(12, 1, 150), func(ctx context.Context, _ round.NodeName, _ int) {
					share := 1 + 9*rand.Float64()
					add := func(s float64) float64 { mu.Lock(); defer mu.Unlock(); shares += s; return shares }
					add(share)
					defer add(-share)
					for done := 0.0; done < 1 && clock.Sleep(ctx, perShard/steps); {
						done += share / add(0) / steps
					}
				})
				if repeated > 0 {
					t.Errorf("at %s a shard, %d requests were repeated", perShard, repeated)
				}
			})
		}
	}
}

// pulsing is a node that holds a request for a manifest, and falls silent at some time.
type pulsing struct {
	reply
	silentAt time.Time
}

func (p *pulsing) AwaitManifest(
	ctx context.Context, _ round.Number, _ record.Detail, wait time.Duration, heard func(api.Pulse),
) ([]byte, error) {
	const every = 300 * time.Millisecond
	for until := time.Now().Add(wait); time.Now().Before(until); clock.Sleep(ctx, every) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if time.Now().Before(p.silentAt) {
			heard(api.Pulse{Next: every})
		}
	}
	return nil, refusal.New(refusal.NotPublished, "not yet")
}

func TestAWaitingBankLeavesANodeOnlyWhenItsPulsesStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, node := &waiter{Cluster: scripted(nil)}, &pulsing{silentAt: time.Now().Add(pollFor + time.Second)}
		if _, err := w.askForManifest(t.Context(), node, manifestQuestion{n: 1, wait: pollFor}); !refusal.Is(err, refusal.NotPublished) {
			t.Errorf("a node that pulsed was left: %v", err)
		}
		_, err := w.askForManifest(t.Context(), node, manifestQuestion{n: 1, wait: pollFor})
		if silence := time.Since(node.silentAt); !errors.Is(err, errLate) || silence > time.Second {
			t.Errorf("after a silence of %s: %v", silence, err)
		}
	})
}

func TestRequestsToASilentNodeAreLateTogether(t *testing.T) {
	p, began := pace{lateness: lateDownload}, time.Now()
	at := func(ms time.Duration) time.Time { return began.Add(ms * time.Millisecond) }
	p.start("silent", began)
	for i := range time.Duration(50) {
		p.start("sound", at(10*i))
		p.end("sound", at(10*i), at(10*i+10), true)
	}
	p.start("silent", at(500))
	p.start("sound", at(500))
	silent, sound := p.timeLeft("silent", at(500), at(600), 0), p.timeLeft("sound", at(500), at(600), 0)
	if silent > 0 || sound <= 0 {
		t.Errorf("a new request has %s left at the silent node, and %s at the sound one", silent, sound)
	}
}

// greeter is a node that takes some time to accept a connection.
type greeter struct {
	reply
	takes time.Duration
}

func (g *greeter) Connect(context.Context) { time.Sleep(g.takes) }

func TestABankFindsAStoppedNodeWhileItsRoundIsOverdue(t *testing.T) {
	for name, c := range map[string]struct {
		pulse           api.Pulse
		silent, avoided int
	}{
		"one has stopped":      {api.Pulse{Connect: true, Overdue: true}, 1, 1},
		"half are busy":        {api.Pulse{Connect: true, Overdue: true}, 3, 0},
		"the round is on time": {api.Pulse{Connect: true}, 1, 0},
		"there is no room":     {api.Pulse{Overdue: true}, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, info, avoided := &waiter{Cluster: scripted(nil)}, infoFor(6, 1, 611), 0
			for i, replicas := range info.PieceReplicas[:6] {
				node := &greeter{}
				if i < c.silent {
					node.takes = time.Second
				}
				w.nodes.byName[replicas[0]] = &knownNode{conn: node}
			}
			w.heed(t.Context(), c.pulse, info)
			time.Sleep(2 * time.Second)
			for node := range w.nodes.byName {
				if _, healthy := w.nodes.health(node); !healthy {
					avoided++
				}
			}
			if avoided != c.avoided {
				t.Errorf("%s: %d nodes are avoided", name, avoided)
			}
		})
	}
}
