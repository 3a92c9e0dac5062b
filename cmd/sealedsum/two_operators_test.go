package main

import (
	"bytes"
	"errors"
	"io"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/policy"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// A new key and a new shape each keep what they do not set. So they read it first, and another order may come between.
func TestAnOrderDoesNotUndoOneThatCameWhileItWasPrepared(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it gives one order in the middle of another, again and again")
	}
	t.Parallel()
	c, dir := clustertest.Up(t, clustertest.Small()), t.TempDir()
	operator, olga := clustertest.Operator(t, c), " --kit "+c.OperatorKit()+" "
	run := func(line string) {
		if output, err := commandIn(t, dir, line).CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", line, err, output)
		}
	}
	reshape := func(parameters int) string {
		var tensors bytes.Buffer
		must.Do(model.Encode(&tensors, model.Flat(parameters), make([]float32, parameters)))
		file := filepath.Join(dir, strconv.Itoa(parameters))
		must.Do(os.WriteFile(file, tensors.Bytes(), 0o600))
		return "model reshape" + olga + "default " + file
	}
	// runAround runs one command here, and all of another before the first one's nth call. It reports whether that came.
	runAround := func(outer, inner string, n int) bool {
		var calls sync.Mutex
		trace := &httptrace.ClientTrace{GetConn: func(string) {
			calls.Lock()
			defer calls.Unlock()
			n--
			if n == 0 {
				run(inner)
			}
		}}
		root := newRootCommand()
		root.SetArgs(strings.Fields(outer))
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(httptrace.WithClientTrace(clustertest.Context(t), trace)); err != nil {
			t.Fatalf("%s: %v", outer, err)
		}
		calls.Lock()
		defer calls.Unlock()
		return n <= 0
	}
	newest := func() *policy.Shape { return must.Get(operate.NewestShape(clustertest.Context(t), operator)) }
	run(reshape(100))

	mail := filepath.Join(dir, "key.mail")
	for n := 1; ; n += 3 {
		run("key rotate --authority " + filepath.Join(c.Dir, "authority") + " --out " + mail)
		before := newest()
		if !runAround("publish"+olga+mail, reshape(100+n), n) {
			break
		}
		if shape := newest(); shape.Plan.Parameters != 100+n || shape.BaseKey == before.BaseKey {
			t.Errorf("a reshape to %d parameters before call %d of publish has left %s", 100+n, n, shape)
		}
	}
	for n := 1; ; n += 3 {
		bound := float64(1 + n)
		if !runAround(reshape(200+n), reshape(300)+" --bound "+strconv.Itoa(1+n), n) {
			break
		}
		if shape := newest(); shape.Plan.Bound != bound {
			t.Errorf("a bound of %g before call %d of a reshape has left %g", bound, n, shape.Plan.Bound)
		}
	}
}

// An order lapses when a round opens or publishes. Over a long link, several may do so while a new key's is worked out.
func TestAnOrderIsGivenThoughARoundPassesWhileItIsWorkedOut(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Up(t, clustertest.Small()), clustertest.Context(t)
	operator := clustertest.Operator(t, c)
	var n round.Number
	_, err := operate.OrderAfresh(ctx, operator, func() (policy.Instruction, error) {
		n++
		if n > round.VouchersNeeded {
			return policy.Instruction{}, errors.New("it is worked out again, though no other order has come")
		}
		clustertest.Submit(t, c, uint64(n), 0, 1, 2, 3)
		_, err := operator.Await(ctx, n, time.Hour)
		return policy.Instruction{Amend: &policy.Amendment{RetainRounds: new(9)}}, err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Nodes count a key as clean if it came into use after the last revocation. So publish must not order one then.
func TestAKeyIsNotOrderedAfterABankThatHoldsItIsRevoked(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it gives one order in the middle of another, again and again")
	}
	t.Parallel()
	spec := clustertest.Small()
	spec.Caps = slices.Repeat([]uint64{10}, 24)
	c, dir, ctx := clustertest.Up(t, spec), t.TempDir(), clustertest.Context(t)
	operator, mail := clustertest.Operator(t, c), filepath.Join(dir, "key.mail")
	rotate := "key rotate --authority " + filepath.Join(c.Dir, "authority") + " --out " + mail
	for i := range len(spec.Caps) - 4 { // A publish makes about 45 calls.
		if output, err := commandIn(t, dir, rotate).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		bank, call := filepath.Base(c.BankKit(i)), 1+3*i
		var revoking sync.Mutex
		calls, ordersBefore := 0, 0
		trace := &httptrace.ClientTrace{GetConn: func(string) {
			revoking.Lock()
			defer revoking.Unlock()
			calls++
			if calls == call {
				must.Get(operate.Revoke(ctx, operator, round.Revocation{Role: "bank", Name: bank}))
				ordersBefore = len(must.Get(operator.Orders(ctx)))
			}
		}}
		root := newRootCommand()
		root.SetArgs([]string{"publish", "--kit", c.OperatorKit(), mail})
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		err := root.ExecuteContext(httptrace.WithClientTrace(ctx, trace))
		if err != nil && !strings.Contains(err.Error(), "a bank that has been revoked") {
			t.Fatal(err)
		}
		revoking.Lock()
		before := ordersBefore
		calls = call // A call that outlives the command revokes nobody.
		revoking.Unlock()
		if before == 0 {
			return // The command has made all its calls.
		}
		for _, signed := range must.Get(operator.Orders(ctx))[before:] {
			if amend := signed.Peek().Amend; amend != nil && amend.Key != nil {
				t.Errorf("%s was revoked before call %d of publish, which then ordered a key that it holds", bank, call)
			}
		}
		rotate = "key rotate --authority " + filepath.Join(c.Dir, "authority") + " --out " + mail + " --without " + bank
	}
}

// Bug 454.
func TestAKitNotesItsOrderThoughTheClusterIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Up(t, clustertest.Small()), clustertest.Context(t)
	operator, flags := clustertest.Operator(t, c), kitFlags{stateDir: t.TempDir(), givesOrders: true}
	must.Get(operate.Order(ctx, operator, policy.Instruction{Amend: &policy.Amendment{RetainRounds: new(7)}}))
	delay := sync.OnceFunc(func() { time.Sleep(2 * timing.ProbeTimeout) }) // all the time that a reading command has
	slow := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GetConn: func(string) { delay() }})
	flags.noteSeenInPassing(slow, operator)
	founding := must.Get(operate.Snapshot(ctx, operator)).Head.Founding
	if noted := must.Get(readSeenOrders(seenOrdersFile(flags.stateDir, founding, ""))); len(noted.Texts) != 1 {
		t.Errorf("the kit has noted %q, want the order", noted.Texts)
	}
}
