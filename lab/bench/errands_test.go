package bench

import (
	"context"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/workload"
)

var callCounts = regexp.MustCompile(`(?:request_seconds_count|refusals_total)\{\w+="(.*)"\} (\d+)`)

// callsDuring returns the calls of banks that the nodes counted meanwhile: by route, or by code if they were refused.
func callsDuring(cluster *devcluster.Cluster, work func()) map[string]int {
	calls := map[string]int{}
	add := func(sign int) {
		for _, n := range cluster.Nodes() {
			resp := must.Get(http.Get(n.AdminURL() + "/metrics"))
			for _, match := range callCounts.FindAllStringSubmatch(string(must.Get(io.ReadAll(resp.Body))), -1) {
				calls[match[1]] += sign * must.Get(strconv.Atoi(match[2]))
			}
			resp.Body.Close()
		}
	}
	add(-1)
	work()
	add(+1)
	maps.DeleteFunc(calls, func(call string, count int) bool {
		return count == 0 || regexp.MustCompile(`peer|holder|ping`).MatchString(call)
	})
	return calls
}

// A busy machine adds calls to either side, so rounds are played until each kind of call has been as frequent
// for both in one of them. A call that only one side makes is in every round.
func TestBanksMakeTheCallsOfRealOnes(t *testing.T) {
	t.Parallel()
	for name, rest := range map[string]string{"a shared secret": "", "key holders": "holders = 4"} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && rest != "" {
				t.Skip("long: starts a cluster with holders")
			}
			t.Parallel()
			p := newPair(t, parse(t, 1, 3, 3, 600, rest))
			// A bank that has not fetched asks about its last round in its next submit.
			for _, step := range []string{"submit", "fetch"} {
				const mostRounds = 30
				p.play(step == "fetch")
				real, played := p.play(step == "fetch")
				differing := slices.AppendSeq(slices.Collect(maps.Keys(real)), maps.Keys(played))
				isSame := func(call string) bool { return real[call] == played[call] }
				for tries := 1; len(differing) > 0 && tries < mostRounds; tries++ {
					real, played = p.play(step == "fetch")
					differing = slices.DeleteFunc(differing, isSame)
				}
				if len(differing) > 0 || len(real) == 0 {
					t.Fatalf("a real %s makes the calls\n%v\nand package actor\n%v", step, real, played)
				}
			}
		})
	}
}

// A pair is a real bank and one of package actor, in a federation whose third bank closes each round.
type pair struct {
	t       *testing.T
	ctx     context.Context
	w       *workload.Workload
	cluster *devcluster.Cluster
	played  *actor.Bank
	number  round.Number
}

func newPair(t *testing.T, w *workload.Workload) *pair {
	cluster := clustertest.Up(t, devcluster.Spec{
		Federation: FederationOf(w), Caps: w.BankWeights(), Nodes: 3, Holders: w.Federation.Holders,
	})
	return &pair{t, clustertest.Context(t), w, cluster, must.Get(actor.OpenBank(cluster.Dir, "bank-0002", 1)), 0}
}

// play plays one round. It returns each bank's calls in its fetch, or in its submit if it is not to fetch.
func (p *pair) play(fetches bool) (real, played map[string]int) {
	p.number++
	ctx, operator, key := p.ctx, clustertest.Operator(p.t, p.cluster), must.Get(p.played.NewestKey())
	must.Do(operator.Any(ctx, func(conn *api.Conn) error {
		_, err := conn.Order(ctx, operator.Credentials(), policy.Instruction{Open: p.number})
		return err
	}))
	update := must.Get(actor.NewUpdate(key.Params(), ""))
	defer update.Free()
	update.Bank, update.Weight, update.Key, update.Kit = p.played.Name, 1, key, p.played.Kit
	update.Round, update.Values = p.number, p.w.Update(int(p.number), 1, 0)
	update.Previous = must.Get(actor.ManifestHash(ctx, operator, p.number-1))
	must.Get(actor.Encrypt(ctx, update))
	p.played.Reconnect()
	turn := p.played.NewTurn(&actor.Round{Recorder: &actor.Recorder{Began: time.Now()}, Number: p.number, Key: key},
		workload.Part{Behaviour: workload.Ordinary})
	turn.First = update
	banks := map[int]*client.Bank{0: clustertest.Bank(p.t, p.cluster, 0), 2: clustertest.Bank(p.t, p.cluster, 2)}
	submit := func(bank int) {
		values := make([]float32, p.w.Federation.Parameters)
		p.w.Update(int(p.number), bank, 0).Fill(values, 0)
		must.Get(banks[bank].Submit(ctx, uint64(p.number), 1, values))
	}
	real = callsDuring(p.cluster, func() { submit(0) })
	played = callsDuring(p.cluster, func() { turn.BehaveInFull(ctx) })
	submit(2)
	hasRetired := func(s *api.Status) bool { return s.Phase == round.Retired }
	if !newMonitor(operator).until(ctx, clustertest.Patience, hasRetired) {
		p.t.Fatal("the round did not retire")
	}
	if !fetches {
		return real, played
	}
	real = callsDuring(p.cluster, func() { must.Get(banks[0].Fetch(ctx, uint64(p.number), time.Hour)) })
	played = callsDuring(p.cluster, func() { turn.Download(ctx, turn.Await(ctx)) })
	// Whether a bank has the last average decides which part it asks for, but not how often.
	return byKind(real), byKind(played)
}

func byKind(calls map[string]int) map[string]int {
	kinds := map[string]int{}
	for call, count := range calls {
		kinds[strings.Replace(call, "/"+string(api.Low), "/"+string(api.Aggregate), 1)] += count
	}
	return kinds
}
