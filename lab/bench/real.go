package bench

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/lab/actor"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// RealBank is the part of a bank that ran the real commands. Its waits include their start, their
// files, and the encryption and decryption. If it had no link, they get no allowance for one.
type RealBank struct {
	Bank         string  `json:"bank"`
	RoundTimeS   float64 `json:"round_time_s"`
	AddedWaitS   float64 `json:"added_wait_s"`
	ReceiptWaitS float64 `json:"receipt_wait_s"`
	actor.RealUse
}

// findCommand returns the path of sealedsum.
func (g *generator) findCommand() (string, error) {
	self, _ := os.Executable() // without it, the PATH is still searched
	for _, sibling := range []string{g.Cluster.Binary, self} {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(sibling), "sealedsum")); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath("sealedsum")
	if err != nil {
		return "", errors.New("real banks need sealedsum, which is neither beside this program nor on the PATH")
	}
	return path, nil
}

// makeRealBanks gives the generator's real banks their commands.
func (g *generator) makeRealBanks() error {
	real := g.w.RealBanks()
	for _, b := range g.banks {
		if !slices.Contains(real, b.index) {
			continue
		}
		program, err := g.findCommand()
		if err != nil {
			return err
		}
		b.commands = &actor.Commands{
			Program: program, Dir: filepath.Join(g.dir, string(b.Name)),
			Namespace: g.realBanks[b.index], Layout: FederationOf(g.w).Model, Differences: g.w.Federation.Differences,
		}
	}
	return nil
}

// readOffTheClock gets the aggregate for a generator that has only real banks, which share nothing with it.
func (g *generator) readOffTheClock(ctx context.Context, p *playing) {
	if slices.ContainsFunc(g.banks, func(b *bank) bool { return b.commands == nil }) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	p.Recorder = &actor.Recorder{Began: g.recorder.Began}
	defer func() { p.Recorder = g.recorder }()
	t := g.banks[0].NewTurn(&p.Round, workload.Part{})
	defer t.Cluster.CloseIdle()
	if publication := t.Await(ctx); publication != nil {
		t.Download(ctx, publication)
	}
}

// checkRealBanks requires that each real bank wrote just the values that the generators compare with the plaintexts.
func (g *generator) checkRealBanks(ctx context.Context, p *playing, c *comparison, aggregate []byte) {
	for _, b := range g.banks {
		if b.commands == nil || !b.commands.HasAverage() {
			continue // A download that failed is in the record.
		}
		base := b.commands.Base()
		values, err := b.commands.TakeAverage()
		p.Call(ctx, 0, history.Event{Op: history.Fetch, Round: p.Number, Bank: b.Name},
			func(context.Context, *history.Event) error {
				if err != nil {
					return refusal.New(refusal.VerificationFailed, "%v", err)
				}
				if base != nil {
					return c.checkStepped(aggregate, base, values)
				}
				return c.checkSame(aggregate, values)
			})
	}
}
