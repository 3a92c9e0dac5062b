package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// year is how long a certificate lasts in TestTwoYearsOfAFederation.
const year = 20 * time.Minute

// consortium is the people of a federation, who type commands, and its banks' training loops.
type consortium struct {
	*testing.T
	ctx      context.Context
	dir, bin string
	roster   string // banks.csv

	mu    sync.Mutex
	typed map[string]int      // by who typed them
	inIt  map[uint64][]string // the banks of each round
	// held is a round to which no loop submits.
	held  uint64
	loops sync.WaitGroup
}

// run runs a command as a person would, and returns the fields of what it printed.
func (c *consortium) run(who string, args ...string) map[string]any {
	c.typed[who]++
	return c.look(args...)
}

// look runs a command that only the test needs.
func (c *consortium) look(args ...string) (fields map[string]any) {
	c.Helper()
	cmd := exec.CommandContext(c.ctx, filepath.Join(c.bin, "sealedsum"), append(args, "--json")...)
	cmd.Dir = c.dir
	// Or the race detector sleeps for a second after each command, and joining takes half of the first year.
	cmd.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	output, err := cmd.Output()
	if err != nil || json.Unmarshal(output, &fields) != nil {
		c.Fatalf("%v: %v: %s", args, err, output)
	}
	return fields
}

func (c *consortium) write(name, text string) {
	must.Do(os.WriteFile(filepath.Join(c.dir, name), []byte(text), 0o644))
}

// request has a member make its request, and returns the fingerprint that it reads out.
func (c *consortium) request(who, kit string) any {
	name := filepath.Base(kit)
	return c.run(who, "join", "request", "--kit", kit, name, "--out", "requests/"+name+".request")["fingerprint"]
}

func (c *consortium) apply(bank string) {
	c.roster += fmt.Sprintf("%s,100,%s\n", bank, c.request(bank, "banks/"+bank))
	c.write("banks.csv", c.roster)
}

func (c *consortium) accept(who, kit string, dealt map[string]any) {
	answer := dealer.AnswerFile("dealt", filepath.Base(kit))
	c.run(who, "join", "accept", "--kit", kit, "--fingerprint", dealt["authority_fingerprint"].(string), answer)
}

// train is a bank's loop, which is never restarted. In each round all banks send the same values.
// The bank is enrolled from round first on.
func (c *consortium) train(ctx context.Context, name string, first uint64) error {
	bank, err := client.Open(filepath.Join(c.dir, "banks", name), client.Options{Patience: clustertest.Patience})
	if err != nil {
		return err
	}
	defer bank.Close()
	for {
		n, err := bank.OpenRound(ctx)
		if err != nil {
			return err
		}
		c.mu.Lock()
		isHeld := n == c.held
		c.mu.Unlock()
		if isHeld {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		value := float32(n) / 1024
		_, err = bank.Submit(ctx, n, 50, slices.Repeat([]float32{value}, bank.Parameters()))
		// An earlier round does not wait for this bank, so it may close between the two calls.
		if n < first && (errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrRoundClosed)) {
			time.Sleep(time.Second)
			continue
		} else if err != nil {
			return fmt.Errorf("submitting to round %d: %w", n, err)
		}
		average, err := bank.Fetch(ctx, n, clustertest.Patience)
		if err != nil {
			return fmt.Errorf("fetching round %d: %w", n, err)
		}
		if math.Abs(float64(average.Values[0]-value)) > 1e-5 {
			return fmt.Errorf("round %d has %v, want %v", n, average.Values[0], value)
		}
		c.mu.Lock()
		c.inIt[n] = append(c.inIt[n], name)
		c.mu.Unlock()
	}
}

func (c *consortium) start(ctx context.Context, bank string, first uint64) {
	c.loops.Go(func() {
		err := c.train(ctx, bank, first)
		if ctx.Err() == nil && !(bank == "bank-20" && errors.Is(err, client.ErrForbidden)) {
			c.Errorf("the loop of %s stopped: %v", bank, err)
		}
	})
}

// pass skips to a moment, and then waits for two more rounds to publish. It returns the later of them.
// Every bank begins its upload to that one after the call. An abandoned round is not one of the two.
func (c *consortium) pass(moment time.Time) uint64 {
	clustertest.SkipTo(c, moment)
	published := func() []uint64 {
		c.mu.Lock()
		defer c.mu.Unlock()
		return slices.Sorted(maps.Keys(c.inIt))
	}
	want := len(published()) + 2
	for ; len(published()) < want; time.Sleep(100 * time.Millisecond) {
		if c.Failed() || c.ctx.Err() != nil {
			c.Fatalf("only the rounds %v published, and the test waits for %d of them", published(), want)
		}
	}
	return published()[want-1]
}

// hold returns a round once it is open, and no loop has submitted to it or will.
func (c *consortium) hold() uint64 {
	c.mu.Lock()
	n := slices.Max(slices.Collect(maps.Keys(c.inIt))) + 2 // A loop notes each round before it begins the next.
	c.held = n
	c.mu.Unlock()
	for c.look("status", "--kit", "olga")["open_round"] != float64(n) {
		if c.Failed() || !clock.Sleep(c.ctx, 100*time.Millisecond) {
			c.Fatalf("round %d never opened", n)
		}
	}
	return n
}

// found has 20 banks, three nodes and an operator join, and starts the nodes.
func (c *consortium) found() {
	must.Do(os.Mkdir(filepath.Join(c.dir, "requests"), 0o755))
	file := fmt.Sprintf(`[federation]
allow_fewer_than_five_nodes = true
name = "years"
profile = "compact"
parameters = 1000
bound = 8.0
total_weight = 3000
quorum = 15
allow_waiting_for_weight = true
deadline = "1h"
banks = "banks.csv"
requests = "requests"
certificate_lifetime = %q
[[operator]]
name = "olga"
fingerprint = %q
`, year, c.request("operator", "olga"))
	for i := range 3 {
		name := devcluster.NodeName(i)
		file += fmt.Sprintf("[[node]]\nname = %q\nhost = '127.0.0.1'\nbind = '127.0.0.1'\nport = "+
			"%d\nfingerprint = %q\n",
			name, must.Get(devcluster.ReservePorts(c.dir)), c.request(name, "nodes/"+name))
	}
	c.write("cluster.toml", file)
	for i := range 20 {
		c.apply(fmt.Sprint("bank-", i+1))
	}
	dealt := c.run("authority", "deal", "cluster.toml", "--out", "dealt")
	if len(dealt["dirs"].([]any)) > 0 {
		c.Fatalf("the dealer made private keys: %v", dealt)
	}
	c.accept("operator", "olga", dealt)
	for i := range 20 {
		c.accept(fmt.Sprint("bank-", i+1), fmt.Sprint("banks/bank-", i+1), dealt)
	}
	for i := range 3 {
		name := devcluster.NodeName(i)
		c.accept(name, "nodes/"+name, dealt)
		c.typed[name] += 2 // init, and run
		must.Do(exec.Command(filepath.Join(c.bin, "sealedsumd"), "init", "--kit", dealer.NodeDir(c.dir, name)).Run())
	}
	cluster := must.Get(devcluster.Open(c.dir, devcluster.Options{Binary: filepath.Join(c.bin, "sealedsumd")}))
	c.Cleanup(func() { clustertest.Finish(c.T, cluster) })
	must.Do(cluster.Start(c.ctx))
}

func (c *consortium) renew(until time.Time) {
	lifetime := time.Until(until).String()
	c.run("authority", "cert", "renew", "--authority", "dealt/authority", "--lifetime", lifetime, "--out",
		"renewal.mail")
	c.run("operator", "publish", "--kit", "olga", "renewal.mail")
	// Nodes pick up their letters by themselves, and banks before their next upload.
	for i := range 3 {
		kit := dealer.NodeDir(c.dir, devcluster.NodeName(i))
		for until.Sub(must.Get(identity.Load(kit)).Certificate().NotAfter) > year/2 {
			if !clock.Sleep(c.ctx, 100*time.Millisecond) {
				c.Fatalf("%s never got its renewal", kit)
			}
		}
	}
	c.pass(time.Time{})
}

// A round closes only when all its banks are in, so one bank that missed one would stop the test.
func TestTwoYearsOfAFederation(t *testing.T) {
	t.Parallel()
	if clustertest.RanOnOwnCalendar(t) {
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute+2*clustertest.Patience)
	defer cancel()
	c := &consortium{
		T: t, ctx: ctx, dir: t.TempDir(), bin: clustertest.Binaries(t), roster: "name,cap,fingerprint\n",
		typed: map[string]int{}, inIt: map[uint64][]string{},
	}
	c.found()
	founded := time.Now().Round(0) // without the monotonic reading, which skips nothing
	// This only keeps the test from using a whole machine for hundreds of rounds.
	c.look("settings", "--kit", "olga", "--cadence", "2s")
	training, stop := context.WithCancel(ctx)
	defer c.loops.Wait()
	defer stop()
	for i := range 20 {
		c.start(training, fmt.Sprint("bank-", i+1), 1)
	}

	// The first year: a bank joins late, and everybody's certificate is renewed.
	c.apply("latecomer")
	c.accept("latecomer", "banks/latecomer",
		c.run("authority", "deal", "cluster.toml", "--out", "dealt", "--add", "latecomer"))
	joined := uint64(c.run("operator", "bank", "enrol", "--kit", "olga", "--cap", "100",
		"latecomer")["next_round"].(float64))
	c.start(training, "latecomer", joined)
	c.renew(founded.Add(2 * year))
	c.pass(founded.Add(year + 5*time.Second))

	// The second year: a bank is expelled, the others get a new key, and all but it are renewed again.
	c.run("operator", "revoke", "--kit", "olga", "--bank", "bank-20")
	expelled := c.pass(time.Time{})
	c.run("authority", "key", "rotate", "--authority", "dealt/authority", "--without", "bank-20", "--out", "key.mail")
	// The open round has the expelled bank's key, and is given up. With its quorum it would wait an hour for its deadline.
	givenUp := c.hold()
	rotation := c.run("operator", "publish", "--kit", "olga", "key.mail")
	if abandoned, _ := rotation["abandoned"].(map[string]any); abandoned["default"] != float64(givenUp) {
		t.Fatalf("round %d is under the old key, and publish said %v", givenUp, rotation)
	}
	c.renew(founded.Add(10 * year))
	last := c.pass(founded.Add(2*year + 5*time.Second))
	c.pass(time.Time{})

	c.mu.Lock()
	defer c.mu.Unlock()
	for n := uint64(1); n <= last; n++ {
		want := 19
		if n >= joined {
			want++
		}
		if n == givenUp {
			want = 0
		}
		in := slices.DeleteFunc(slices.Clone(c.inIt[n]), func(bank string) bool { return bank == "bank-20" })
		if len(in) != want || n > expelled && len(c.inIt[n]) != want {
			t.Errorf("round %d has %v", n, c.inIt[n])
		}
	}
	for bank, isCurrent := range map[string]bool{"bank-1": true, "latecomer": true, "bank-20": false} {
		if has := c.look("key", "show", "--kit", "banks/"+bank)["id"] == rotation["key"]; has != isCurrent {
			t.Errorf("%s has the new key: %v", bank, has)
		}
	}
	for _, listed := range c.look("bank", "list", "--kit", "olga")["banks"].([]any) {
		bank := listed.(map[string]any)
		expires := must.Get(time.Parse(time.RFC3339, bank["expires"].(string)))
		if expires.After(founded.Add(9*year)) != (bank["state"] == "active") || bank["renewed_to"] != nil {
			t.Errorf("the operator sees %v", bank)
		}
	}
	total := 0
	for who, count := range c.typed {
		want := map[string]int{"authority": 5, "operator": 7, "node-1": 4, "node-2": 4, "node-3": 4}[who]
		total += count
		if count != max(want, 2) {
			t.Errorf("%s typed %d commands, want %d", who, count, max(want, 2))
		}
	}
	t.Logf("%d rounds, under a new key from round %v; people typed %d commands", last, rotation["next_round"], total)
}
