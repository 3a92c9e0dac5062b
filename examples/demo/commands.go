package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/sealedsum/sealedsum/internal/admin/devcluster"
	"github.com/sealedsum/sealedsum/internal/shared/refusal"
)

func (d *demo) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(d.ctx, d.program, strings.Fields(line)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// show runs a command as a person would see it.
func (d *demo) show(format string, args ...any) error {
	line := fmt.Sprintf(format, args...)
	fmt.Println("$ sealedsum", line)
	cmd := d.command(line)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}

// call runs a command as a script would, with --json.
func (d *demo) call(line string, result any) error {
	output, err := d.command(line + " --json").Output()
	var failure struct{ Error *refusal.Error }
	if json.Unmarshal(output, &failure) == nil && failure.Error != nil {
		return failure.Error
	} else if err != nil {
		return fmt.Errorf("sealedsum %s: %w", line, err)
	}
	return json.Unmarshal(output, result)
}

func (d *demo) showRefused(code refusal.Code, line string) error {
	fmt.Println("$ sealedsum", line)
	err := d.call(line, &struct{}{})
	if !refusal.Is(err, code) {
		return fmt.Errorf("expected %s, got %v", code, err)
	}
	fmt.Println(" ", err)
	return nil
}

func submitLine(round, bank int) string {
	return fmt.Sprintf("submit --kit banks/%s --round %d --after %d --weight %d %s",
		devcluster.BankName(bank), round, round-1, weight(bank), updateFile(bank))
}

type submitted struct {
	Receipt struct {
		Bank, Digest string
		Weight       uint64
	}
	Bytes float64

	bank int
	took time.Duration
	err  error
}

func (d *demo) submit(round, bank int) submitted {
	s, start := submitted{bank: bank}, time.Now()
	s.err = d.call(submitLine(round, bank), &s)
	s.took = time.Since(start)
	return s
}
