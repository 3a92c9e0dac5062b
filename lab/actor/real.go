package actor

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sealedsum/sealedsum/internal/shared/api"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
	"github.com/sealedsum/sealedsum/internal/shared/round"
	"github.com/sealedsum/sealedsum/lab/fault/wan"
	"github.com/sealedsum/sealedsum/lab/history"
	"github.com/sealedsum/sealedsum/lab/workload"
)

// Commands plays a bank with the real submit and fetch, each a process that reads or writes a real file.
type Commands struct {
	// Program is the path of sealedsum, and Dir a folder for the bank's files and its state.
	Program, Dir string
	// Namespace is that of a host with the bank's link. Without one, nothing holds the commands to its speed.
	Namespace string
	Layout    model.Layout
	// Differences says that an update is a move, which the bank adds to the result that it fetched last.
	Differences bool

	weight     uint64
	hasAverage bool
	base       []float32
	fetched    round.Number
}

// RealUse is what a bank's commands needed in one round.
type RealUse struct {
	Submit Use `json:"submit"`
	Fetch  Use `json:"fetch"`
	// HadLink says that they were held to the speed of the bank's link.
	HadLink bool `json:"had_link"`
}

// Use is what one command needed, with any repeats.
type Use struct {
	PeakRSSMB float64 `json:"peak_rss_mb"`
	CPUS      float64 `json:"cpu_s"`
}

func (c *Commands) updatePath() string  { return filepath.Join(c.Dir, "update.safetensors") }
func (c *Commands) averagePath() string { return filepath.Join(c.Dir, "average.safetensors") }

// Train writes the file that the bank will submit.
func (c *Commands) Train(update workload.Update, weight uint64) error {
	c.weight, c.hasAverage = weight, false
	values := make([]float32, c.Layout.Parameters())
	update.Fill(values, 0)
	if c.Differences {
		if err := c.addBase(values); err != nil {
			return err
		}
	}
	return c.write(c.updatePath(), values)
}

func (c *Commands) write(path string, values []float32) error {
	if err := os.MkdirAll(c.Dir, 0o700); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(model.Encode(file, c.Layout, values), file.Close())
}

// HasAverage reports whether a fetch has succeeded since Train.
func (c *Commands) HasAverage() bool { return c.hasAverage }

// TakeAverage returns the values that the bank has fetched, and removes their file.
func (c *Commands) TakeAverage() ([]float32, error) {
	file, err := os.Open(c.averagePath())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	values, err := model.Decode(bufio.NewReader(file), c.Layout)
	if c.Differences {
		c.base = values
	}
	return values, errors.Join(err, os.Remove(file.Name()))
}

// printed is what the commands print.
type printed struct {
	Bytes    int64
	Receipt  struct{ Signed json.RawMessage }
	Manifest struct{ Hash round.Hash }
	Error    *refusal.Error
}

// Submit runs the command until it has a final answer.
func (c *Commands) Submit(ctx context.Context, t *Turn) {
	args := []string{"submit", "--weight", fmt.Sprint(c.weight), c.updatePath()}
	if t.Part.DeclareLink {
		args = append(args, "--uplink-mb-s", fmt.Sprint(t.Part.Up/workload.MB))
	}
	t.Call(ctx, 0, history.Event{
		Op: history.Submit, Round: t.Number, Bank: t.Name, Sent: &history.Update{Bank: t.Name, Weight: c.weight},
	}, func(ctx context.Context, e *history.Event) error {
		after, err := c.nameBase(ctx, t)
		if err != nil {
			return err
		}
		out, err := c.persist(ctx, t, func(r *RealUse) *Use { return &r.Submit }, append(args, after...)...)
		signed := out.Receipt.Signed
		if refusal.Is(err, refusal.Duplicate) { // an earlier try got the receipt
			err, signed = nil, out.Error.Receipt
		}
		if err != nil {
			return err
		}
		var receipt api.Receipt
		if err := cmp.Or(json.Unmarshal(signed, &receipt), receipt.Verify(t.Kit.Credentials)); err != nil {
			return refusal.New(refusal.VerificationFailed, "submit printed a bad receipt: %v", err)
		}
		// Only the command knows the update's fingerprint. It has checked that the receipt is for its pieces.
		e.Sent.Nonce, e.Sent.Fingerprint = receipt.Nonce, receipt.Fingerprint
		e.Receipt, e.Digest = UpdateOf(receipt.Entry), receipt.Digest
		size := t.Key.Params().WholeUpdateBytes()
		t.note(func(traffic *Traffic) { traffic.UpBytes, traffic.AckedBytes, traffic.Submitted = size, size, t.Now() })
		t.Receipts.Add(1)
		t.Sent.Add(size)
		return nil
	})
}

// Fetch runs the command until it has a final answer.
func (c *Commands) Fetch(ctx context.Context, t *Turn) {
	t.Call(ctx, 0, history.Event{Op: history.Download, Round: t.Number, Bank: t.Name},
		func(ctx context.Context, e *history.Event) error {
			out, err := c.persist(ctx, t, func(r *RealUse) *Use { return &r.Fetch },
				"fetch", "--wait", "1h", "--out", c.averagePath())
			e.Hash, c.hasAverage = out.Manifest.Hash, err == nil
			if c.hasAverage {
				c.fetched = t.Number
			}
			t.note(func(traffic *Traffic) { traffic.DownBytes, traffic.AggregateBytes = out.Bytes, out.Bytes })
			t.Downloaded.Add(max(out.Bytes, cmp.Or(t.Result.FirstBytes.Load(), t.Key.Params().WholeAggregateBytes())))
			return err
		})
}

func (c *Commands) persist(ctx context.Context, t *Turn, of func(*RealUse) *Use, args ...string) (printed, error) {
	args = append(args, "--json", "--kit", t.Kit.Dir, "--state-dir", filepath.Join(c.Dir, "state"),
		"--round", fmt.Sprint(t.Number))
	for {
		out, used, err := c.run(ctx, args)
		t.note(func(traffic *Traffic) {
			traffic.Real = cmp.Or(traffic.Real, &RealUse{HadLink: c.Namespace != ""})
			total := of(traffic.Real)
			*total = Use{max(total.PeakRSSMB, used.PeakRSSMB), total.CPUS + used.CPUS}
		})
		if out.Error == nil {
			return out, err
		}
		if !out.Error.Retry || !clock.Sleep(ctx, RetryPause) {
			return out, out.Error
		}
	}
}

func (c *Commands) run(ctx context.Context, args []string) (out printed, used Use, err error) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, c.Program, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	wait, err := wan.Start(c.Namespace, cmd)
	if err != nil {
		return out, used, err
	}
	running, ended := context.WithCancel(ctx)
	peak := make(chan uint64)
	go func() { peak <- peakRSS(running, cmd.Process.Pid) }()
	err = wait()
	ended()
	used = Use{float64(<-peak) / workload.MB, (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()}
	if bad := json.Unmarshal(stdout.Bytes(), &out); bad != nil {
		return printed{}, used, fmt.Errorf("%s: %w: %s", args[0], cmp.Or(err, bad), stderr.Bytes())
	}
	return out, used, err
}

// peakRSS follows a process until ctx ends. What wait reports would not do, since that includes the parent's peak.
func peakRSS(ctx context.Context, pid int) (peak uint64) {
	const every = 5 * time.Millisecond
	process, err := procfs.NewProc(pid)
	for more := err == nil; more; more = clock.Sleep(ctx, every) {
		status, _ := process.NewStatus() // it has no memory once it has ended
		peak = max(peak, status.VmHWM)
	}
	return peak
}
