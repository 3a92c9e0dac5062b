// Command demo is what `make demo` runs: three rounds on a local cluster, driven
// through the real command line. A node is killed in the second, and two banks
// miss the third. Every result is checked against the plaintext average.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

const (
	banks      = 8
	parameters = 5_000_000
	tolerance  = 1e-5 // the default of `dev up`
	victim     = "node-2"
)

type demo struct {
	ctx     context.Context
	program string // sealedsum
	cluster *devcluster.Cluster
}

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: demo PATH/TO/sealedsum")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	err := run(ctx, os.Args[1])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "The demo failed:", err)
		os.Exit(1)
	}
}

// run works in a temporary folder, so that the commands it shows are short.
func run(ctx context.Context, program string) (err error) {
	d := &demo{ctx: ctx}
	d.program, err = filepath.Abs(program)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "sealedsum-demo-")
	if err != nil {
		return err
	}
	defer func() {
		if cluster, missing := devcluster.Open(dir, devcluster.Options{}); missing == nil {
			err = errors.Join(err, cluster.Down())
		}
		err = errors.Join(err, os.RemoveAll(dir))
	}()
	if err := os.Chdir(dir); err != nil {
		return err
	}
	start := time.Now()
	for _, act := range []func() error{d.startCluster, d.calmRound, d.killedNode, d.absentBanks} {
		if err := act(); err != nil {
			return err
		}
	}
	fmt.Printf("\nThree rounds published and checked in %.0f s. No node ever held the key. Cleaning up.\n",
		time.Since(start).Seconds())
	return nil
}

func (d *demo) startCluster() (err error) {
	heading("Five nodes and %d banks, of which 6 make a quorum", banks)
	err = d.show("dev up --dir . --nodes 5 --banks %d --quorum 6 --parameters %d --profile compact --deadline 20s",
		banks, parameters)
	if err == nil {
		d.cluster, err = devcluster.Open(".", devcluster.Options{})
	}
	return err
}

func (d *demo) calmRound() error {
	heading("Round 1: every bank encrypts and uploads an update")
	if err := d.round(1, banks, nil); err != nil {
		return err
	}
	fmt.Println("\nA second upload from the same bank is refused:")
	return d.showRefused(refusal.Duplicate, submitLine(1, 0))
}

func (d *demo) killedNode() error {
	heading("Round 2: %s is killed while banks upload", victim)
	err := d.round(2, banks, func() error {
		fmt.Printf("  kill -9 %d  (%s)\n", d.cluster.Pid(victim), victim)
		return d.cluster.Kill(victim)
	})
	if err != nil {
		return err
	}
	fmt.Println("\nThe operator, who has no key, checks that each bank was counted exactly once:")
	if err := d.show("audit --kit operator --round 2"); err != nil {
		return err
	}
	fmt.Println()
	return d.show("dev start --dir . %s", victim)
}

func (d *demo) absentBanks() error {
	heading("Round 3: two banks are absent, so the round closes at its deadline")
	if err := d.round(3, banks-2, nil); err != nil {
		return err
	}
	fmt.Println("\nA bank that comes late is told so:")
	return d.showRefused(refusal.RoundClosed, submitLine(3, banks-1))
}

// round has the first few banks submit, four at a time, calls midway when half
// of them hold a receipt, and checks what is published.
func (d *demo) round(n, present int, midway func() error) error {
	for bank := range present {
		if err := writeUpdate(n, bank); err != nil {
			return err
		}
	}
	fmt.Printf("$ sealedsum %s   # and %d more banks\n", submitLine(n, 0), present-1)
	start := time.Now()
	outcomes := make(chan submitted, present)
	var uploads errgroup.Group
	uploads.SetLimit(4)
	go func() {
		for bank := range present {
			uploads.Go(func() error { outcomes <- d.submit(n, bank); return nil })
		}
	}()

	receipted := map[int]bool{}
	var errs []error
	for i := range present {
		if i == present/2-1 && midway != nil {
			errs = append(errs, midway())
		}
		switch s := <-outcomes; {
		case s.err == nil:
			receipted[s.bank] = true
			fmt.Printf("  receipt  %s  weight %7d  %4.1f MB in %4.1f s  digest %.16s\n",
				s.Receipt.Bank, s.Receipt.Weight, s.Bytes/1e6, s.took.Seconds(), s.Receipt.Digest)
		case refusal.Is(s.err, refusal.RoundClosed): // a slow machine can miss the deadline
			fmt.Printf("  too late %s\n", devcluster.BankName(s.bank))
		default:
			errs = append(errs, s.err)
		}
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return d.fetchAndCheck(n, slices.Sorted(maps.Keys(receipted)), start)
}

func (d *demo) fetchAndCheck(n int, receipted []int, start time.Time) error {
	line := fmt.Sprintf("fetch --kit banks/bank-0001 --round %d --wait 5m --out base.safetensors", n)
	fmt.Println("$ sealedsum", line)
	var fetched struct {
		Manifest struct{ Banks []struct{ Bank string } }
		Bytes    float64
	}
	lastReceipt := time.Now()
	if err := d.call(line, &fetched); err != nil {
		return err
	}
	fmt.Printf("  %d banks in the manifest; %.1f MB verified and decrypted %.1f s after the last receipt, %.1f s in all\n",
		len(fetched.Manifest.Banks), fetched.Bytes/1e6, time.Since(lastReceipt).Seconds(), time.Since(start).Seconds())
	if !slices.EqualFunc(fetched.Manifest.Banks, receipted, func(listed struct{ Bank string }, bank int) bool {
		return listed.Bank == devcluster.BankName(bank)
	}) {
		return fmt.Errorf("the manifest lists %v, which are not the banks with receipts", fetched.Manifest.Banks)
	}
	worst, err := largestError("base.safetensors", n, receipted)
	if err != nil {
		return err
	}
	fmt.Printf("  largest error against the plaintext average, over %d parameters: %.1e (promised: %.0e)\n",
		parameters, worst, tolerance)
	if !(worst <= tolerance) {
		return errors.New("the error is beyond the promise")
	}
	return d.othersFetch(n)
}

// othersFetch gives the other banks their next base.
func (d *demo) othersFetch(n int) error {
	var fetches errgroup.Group
	fetches.SetLimit(4)
	for bank := 1; bank < banks; bank++ {
		line := fmt.Sprintf("fetch --kit banks/%s --round %d --out base.safetensors", devcluster.BankName(bank), n)
		fetches.Go(func() error { return d.call(line, &struct{}{}) })
	}
	return fetches.Wait()
}

func heading(format string, args ...any) { fmt.Printf("\n== "+format+"\n", args...) }
