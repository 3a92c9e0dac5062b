package client_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/operate"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func TestExampleRunsFromAnotherModule(t *testing.T) {
	if testing.Short() {
		t.Skip("long: run 'make test-long'")
	}
	const module = "github.com/sealedsum/sealedsum"
	c, dir := clustertest.Up(t, clustertest.Small()), t.TempDir()
	clustertest.Submit(t, c, 1, 1, 2, 3)
	// The same requirements and sums let the other module build without a network.
	goMod := strings.Replace(string(must.Get(os.ReadFile("../go.mod"))), "module "+module, "module example.org/bank", 1) +
		"\nrequire " + module + " v0.0.0\nreplace " + module + " => " + must.Get(filepath.Abs("..")) + "\n"
	must.Do(os.CopyFS(dir, os.DirFS("../examples/go-bank")))
	must.Do(os.WriteFile(filepath.Join(dir, "go.mod"), []byte(goMod), 0o644))
	must.Do(os.WriteFile(filepath.Join(dir, "go.sum"), must.Get(os.ReadFile("../go.sum")), 0o644))
	takePart := func() {
		run := exec.CommandContext(t.Context(), "go", "run", "-trimpath", ".", c.BankKit(0))
		run.Dir, run.Env = dir, append(os.Environ(), "GOWORK=off")
		out, err := run.CombinedOutput()
		if err != nil || !strings.Contains(string(out), "the average of 4 banks begins with 0.1") {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	takePart()

	ctx, operator := clustertest.Context(t), clustertest.Operator(t, c)
	play := func(n uint64, banks ...int) {
		for _, i := range banks {
			bank := clustertest.Bank(t, c, i)
			values := make([]float32, bank.Parameters())
			values[1] = float32(n)
			must.Get(bank.OpenRound(ctx))
			must.Get(bank.SubmitAfter(ctx, n, 1, 1, values))
		}
	}
	play(2, 0, 1, 2, 3)
	must.Get(clustertest.Bank(t, c, 0).Fetch(ctx, 2, clustertest.Patience))
	must.Get(clustertest.Bank(t, c, 0).OpenRound(ctx))
	must.Get(operate.Order(ctx, operator, must.Get(operate.Reversion(ctx, operator, 1))))
	play(4, 1, 2, 3)
	takePart()
}

// Another module could not name an internal type, nor rely on it.
func TestNoInternalTypeIsExposed(t *testing.T) {
	seen := map[reflect.Type]bool{}
	var check func(reflect.Type)
	check = func(typ reflect.Type) {
		if seen[typ] {
			return
		}
		seen[typ] = true
		if strings.Contains(typ.PkgPath(), "sealedsum/internal") {
			t.Errorf("the public API uses %v", typ)
		}
		for method := range typ.Methods() {
			check(method.Type)
		}
		switch typ.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Map:
			check(typ.Elem())
		case reflect.Func:
			typ.Ins()(func(in reflect.Type) bool { check(in); return true })
			typ.Outs()(func(out reflect.Type) bool { check(out); return true })
		case reflect.Struct:
			for field := range typ.Fields() {
				if field.IsExported() {
					check(field.Type)
				}
			}
		}
	}
	check(reflect.TypeOf(client.Open))
	check(reflect.TypeFor[*client.Error]())
}

func TestEveryRefusalHasAPublicCode(t *testing.T) {
	source := string(must.Get(os.ReadFile("errors.go")))
	for _, kind := range refusal.Kinds {
		name := "code(refusal." + strings.ReplaceAll(string(kind.Code), "_", "") + ")"
		if !strings.Contains(strings.ToLower(source), name) {
			t.Errorf("errors.go has no constant for %s", kind.Code)
		}
	}
}

func TestOpenRoundAndClose(t *testing.T) {
	c := clustertest.Up(t, clustertest.Small())
	ctx, bank := clustertest.Context(t), clustertest.Bank(t, c, 0)
	must.Get(bank.Submit(ctx, must.Get(bank.OpenRound(ctx)), 1, constant(bank, 1)))
	if s := must.Get(bank.Status(ctx)); s.OpenRound != 1 || s.Receipts != 1 {
		t.Errorf("%+v", s)
	}
	if _, err := bank.Fetch(ctx, 1, 0); !errors.Is(err, client.ErrNotPublished) || errors.Is(err, client.ErrExpired) {
		t.Error(err)
	}

	next, failure := make(chan uint64), make(chan error)
	go func() { n, _ := bank.OpenRound(ctx); next <- n }()
	clustertest.Submit(t, c, 1, 1, 2, 3)
	if n := <-next; n != 2 {
		t.Errorf("after a receipt for round 1, the round to submit to is %d", n)
	}

	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := bank.Status(cancelled); !errors.Is(err, context.Canceled) || !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a cancelled call: %v", err)
	}
	go func() { _, err := bank.Fetch(ctx, 2, clustertest.Patience); failure <- err }()
	must.Get(bank.Status(ctx))
	must.Do(bank.Close())
	if _, err := bank.Status(ctx); !errors.Is(err, client.ErrClosed) || !errors.Is(<-failure, client.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}
