//go:build !linux

package wan

import (
	"errors"
	"fmt"
	"os/exec"
)

var errNeedsLinux = fmt.Errorf("network namespaces need Linux: %w", errors.ErrUnsupported)

// Enclose fails.
func Enclose(*exec.Cmd) error { return errNeedsLinux }

// Enter just runs work, since there can be no host.
func Enter(_ string, work func() error) error { return work() }

// Start just starts the command.
func Start(_ string, cmd *exec.Cmd) (wait func() error, err error) { return cmd.Wait, cmd.Start() }

// GoFirst does nothing.
func GoFirst() {}

func inNewNamespace(func() error) error    { return errNeedsLinux }
func inUnusedNamespace(func() error) error { return errNeedsLinux }
func (*Host) plugIn(int) error             { return errNeedsLinux }
func (*Host) missed() int64                { return 0 }
