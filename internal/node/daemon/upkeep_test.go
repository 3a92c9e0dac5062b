package daemon_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// traffic has every bank of a cluster play round after round with no pause. Any
// failed call, missing bank or wrong average fails the test.
type traffic struct {
	t      *testing.T
	banks  []*client.Bank
	rounds atomic.Int64 // finished and checked
	last   atomic.Bool  // set to end after the present round
	ended  chan struct{}
	// players has the client of each bank, or an executable that stands in for it.
	players []player
}

// A player submits a bank's update to a round, and fetches the result.
type player func(
	ctx context.Context, round, weight uint64, values []float32,
) (banksIn int, average []float32, err error)

func libraryPlayer(bank *client.Bank) player {
	return func(ctx context.Context, round, weight uint64, values []float32) (int, []float32, error) {
		if _, err := bank.Submit(ctx, round, weight, values); err != nil {
			return 0, nil, err
		}
		aggregate, err := bank.Fetch(ctx, round, clustertest.Patience)
		if err != nil {
			return 0, nil, err
		}
		return len(aggregate.Manifest.Banks), aggregate.Values, nil
	}
}

func commandPlayer(program, kit, file string) player {
	return func(ctx context.Context, round, weight uint64, values []float32) (int, []float32, error) {
		var update bytes.Buffer
		must.Do(model.Encode(&update, model.Flat(len(values)), values))
		must.Do(os.WriteFile(file, update.Bytes(), 0o600))
		var fetched struct{ Manifest struct{ Banks []any } }
		for _, args := range [][]string{
			{"submit", fmt.Sprint("--after=", round-1), fmt.Sprint("--weight=", weight), file},
			{"fetch", "--wait", clustertest.Patience.String(), "--out", file},
		} {
			args = append(args, "--json", "--kit", kit, fmt.Sprint("--round=", round),
				"--retry-for", clustertest.Patience.String())
			output, err := exec.CommandContext(ctx, program, args...).Output()
			if err := errors.Join(err, json.Unmarshal(output, &fetched)); err != nil {
				return 0, nil, fmt.Errorf("%s: %w: %s", args[0], err, output)
			}
		}
		// The values are the last bytes of a safetensors file with one tensor.
		data := must.Get(os.ReadFile(file))
		_, err := binary.Decode(data[len(data)-4*len(values):], binary.LittleEndian, values)
		return len(fetched.Manifest.Banks), values, err
	}
}

// startTraffic has the first banks use the given executables, and the others the library.
func startTraffic(t *testing.T, c *devcluster.Cluster, banks int, programs ...string) *traffic {
	tr := &traffic{t: t, ended: make(chan struct{})}
	for i := range banks {
		bank, err := client.Open(c.BankKit(i), client.Options{Patience: clustertest.Patience})
		if err != nil {
			t.Fatal(err)
		}
		tr.banks, tr.players = append(tr.banks, bank), append(tr.players, libraryPlayer(bank))
	}
	for i, program := range programs {
		tr.players[i] = commandPlayer(program, c.BankKit(i), filepath.Join(t.TempDir(), "model"))
	}
	go func() {
		defer close(tr.ended)
		for !tr.last.Load() {
			n := uint64(tr.rounds.Load() + 1)
			if err := tr.playRound(n); err != nil {
				t.Errorf("round %d: %v", n, err)
				return
			}
			tr.rounds.Add(1)
		}
	}()
	t.Cleanup(func() {
		tr.last.Store(true)
		<-tr.ended
		t.Logf("%d rounds", tr.rounds.Load())
	})
	return tr
}

func (tr *traffic) playRound(n uint64) error {
	group, ctx := errgroup.WithContext(context.Background())
	for i := range tr.banks {
		group.Go(func() error { return tr.play(ctx, n, i) })
	}
	return group.Wait()
}

func trafficValue(round uint64, bank, i int) float32 {
	return float32(8 * math.Sin(float64(round*131)+float64(bank*17+i)))
}

// play is one bank's round. Bank i has the weight i+1.
func (tr *traffic) play(ctx context.Context, round uint64, bank int) error {
	values := make([]float32, tr.banks[bank].Parameters())
	for i := range values {
		values[i] = trafficValue(round, bank, i)
	}
	banksIn, average, err := tr.players[bank](ctx, round, uint64(bank+1), values)
	if err != nil {
		return err
	}
	if banksIn != len(tr.banks) {
		return fmt.Errorf("the manifest has %d banks", banksIn)
	}
	total := float64(len(tr.banks) * (len(tr.banks) + 1) / 2)
	for i, got := range average {
		want := 0.0
		for b := range tr.banks {
			want += float64(b+1) * float64(trafficValue(round, b, i)) / total
		}
		if !(math.Abs(float64(got)-want) <= 1e-3) {
			return fmt.Errorf("value %d is %v, want %v", i, got, want)
		}
	}
	return nil
}

// awaitRound returns once a round that has yet to begin is over.
func (tr *traffic) awaitRound() {
	for want := tr.rounds.Load() + 2; tr.rounds.Load() < want; {
		select {
		case <-tr.ended:
			tr.t.FailNow()
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func restart(t *testing.T, c *devcluster.Cluster, node string) {
	t.Helper()
	ctx := clustertest.Context(t)
	if err := c.Stop(ctx, node); err != nil {
		t.Fatal(err)
	}
	if err := c.Start(ctx, node); err != nil {
		t.Fatal(err)
	}
}

// As in docs/operations.md, /readyz is all that the operator waits for.
func TestRollingRestartUnderLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			spec := clustertest.Small()
			spec.Nodes = nodes
			c := clustertest.Up(t, spec)
			tr := startTraffic(t, c, len(spec.Caps))
			tr.awaitRound()
			for _, node := range c.Nodes() {
				restart(t, c, node.Name)
			}
			tr.awaitRound()
		})
	}
}

func renew(c *devcluster.Cluster, kits map[string]identity.Role, notAfter time.Time) error {
	authority, err := identity.LoadAuthority(c.AuthorityDir())
	if err != nil {
		return err
	}
	for dir, role := range kits {
		subject := identity.Subject{Role: role, Name: filepath.Base(dir), Hosts: []string{"127.0.0.1"}, NotAfter: notAfter}
		request, err := identity.NewRequest(dir, subject.Name)
		if err != nil {
			return err
		}
		cert, err := authority.SignRequest(request, subject)
		if err != nil {
			return err
		}
		if _, err := identity.Install(dir, cert); err != nil {
			return err
		}
	}
	return nil
}

// Every connection is made under certificates that are then renewed, and then
// really expire, while rounds go on and no process restarts.
func TestRenewalWithoutDowntime(t *testing.T) {
	t.Parallel()
	if clustertest.RanOnOwnCalendar(t) {
		return
	}
	spec := clustertest.Small()
	c := clustertest.Create(t, spec)
	kits := map[string]identity.Role{}
	for _, node := range c.Nodes() {
		kits[node.Dir] = identity.Node
	}
	for i := range spec.Caps {
		kits[c.BankKit(i)] = identity.Bank
	}
	expiry := time.Now().Add(20 * time.Minute)
	if err := renew(c, kits, expiry); err != nil {
		t.Fatal(err)
	}
	if err := c.Start(clustertest.Context(t)); err != nil {
		t.Fatal(err)
	}
	tr := startTraffic(t, c, len(spec.Caps))
	tr.awaitRound() // So there are connections under the old certificates.
	if err := renew(c, kits, time.Time{}); err != nil {
		t.Fatal(err)
	}
	tr.awaitRound()
	clustertest.SkipTo(t, expiry)
	tr.awaitRound()

	bank, err := identity.Load(c.BankKit(0))
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range c.Nodes() {
		conn, err := tls.Dial("tcp", node.Listen, bank.ClientTLS(node.Name))
		if err != nil {
			t.Fatal(err)
		}
		conn.Close()
	}
	// To rejoin, a node needs new connections to the others' ledger ports.
	restart(t, c, "node-1")
	tr.awaitRound()
}
