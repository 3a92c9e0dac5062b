package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// pollInterval is short because the nodes are on this machine, and every test waits for them.
	pollInterval = 20 * time.Millisecond
	// downGrace is how long Down lets nodes drain. With all of them leaving,
	// there is little to wait for, and a node must survive SIGKILL anyway.
	downGrace = 3 * time.Second
	// killPatience allows for a killed process that is stuck in a disk write.
	killPatience = 2 * time.Minute
	// filePatience outlasts the download of a round.
	filePatience = time.Minute
)

// A node inherits a lock on its pid file and holds it until it exits. So the
// lock, not the number, says whether it runs: a pid can be reused, and a dead
// process that nobody has waited for still answers to its own.
func (n Node) pidPath() string { return filepath.Join(n.Dir, "pid") }

// openPidFile waits if this process has run out of files, as a load generator can while all its
// banks download. To give up then would make a node that is running look dead.
func (n Node) openPidFile(flag int) (*os.File, error) {
	for began := time.Now(); ; time.Sleep(pollInterval) {
		f, err := os.OpenFile(n.pidPath(), flag, 0o644)
		if !errors.Is(err, syscall.EMFILE) || time.Since(began) > filePatience {
			return f, err
		}
	}
}

// Pid returns the node's process id, or 0 if it is not running.
func (n Node) Pid() int {
	f, err := n.openPidFile(os.O_RDONLY)
	if err != nil {
		return 0
	}
	defer f.Close()
	if syscall.Flock(int(f.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil {
		return 0
	}
	var pid int
	fmt.Fscan(f, &pid)
	return pid
}

// Pid returns a node's process id, or 0 if it is not running.
func (c *Cluster) Pid(name string) int {
	n, err := c.Node(name)
	if err != nil {
		return 0
	}
	return n.Pid()
}

func (c *Cluster) binary() (string, error) {
	if c.options.Binary != "" {
		return filepath.Abs(c.options.Binary)
	}
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "sealedsumd")); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath("sealedsumd")
	if err != nil {
		return "", errors.New("sealedsumd is neither beside this program nor on the PATH: run 'make build'")
	}
	return path, nil
}

// each calls f at once on the named nodes, or on all if none is named.
func (c *Cluster) each(ctx context.Context, names []string, f func(context.Context, Node) error) error {
	nodes := append(c.Nodes(), c.holders...)
	if len(names) > 0 {
		nodes = nil
	}
	for _, name := range names {
		n, err := c.Node(name)
		if err != nil {
			return err
		}
		nodes = append(nodes, n)
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range nodes {
		group.Go(func() error { return f(ctx, n) })
	}
	return group.Wait()
}

// Start launches the named nodes, or all, and waits until they are ready.
func (c *Cluster) Start(ctx context.Context, names ...string) error {
	if err := c.Launch(names...); err != nil {
		return err
	}
	return c.WaitReady(ctx, names...)
}

// Launch starts the processes of the named nodes, or of all, without waiting
// for them to be ready. A node that is running is left alone.
func (c *Cluster) Launch(names ...string) error {
	binary, err := c.binary()
	if err != nil {
		return err
	}
	return c.each(context.Background(), names, func(_ context.Context, n Node) error {
		if err := c.launch(binary, n); err != nil {
			return fmt.Errorf("starting %s: %w", n.Name, err)
		}
		return nil
	})
}

func (c *Cluster) launch(binary string, n Node) error {
	pidFile, err := n.openPidFile(os.O_RDWR | os.O_CREATE)
	if err != nil {
		return err
	}
	defer pidFile.Close()
	// Pid also takes the lock for an instant, so one failure does not mean that the node is running.
	for tries := 0; syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil; tries++ {
		if tries >= 2 && n.Pid() != 0 {
			return nil
		} else if tries == 100 {
			return fmt.Errorf("%s is locked by another process", n.pidPath())
		}
		time.Sleep(pollInterval)
	}
	if err := pidFile.Truncate(0); err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()

	if n.isHolder {
		binary = filepath.Join(filepath.Dir(binary), holderProgram)
	}
	cmd := exec.Command(binary, "run", "--kit", n.Dir)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{pidFile}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !c.options.Detach {
		dieWithParent(cmd.SysProcAttr)
	}
	start := cmd.Start
	if c.options.Launch != nil && !n.isHolder {
		start = func() error { return c.options.Launch(n.Name, cmd) }
	}
	started := make(chan error)
	go func() {
		// Linux kills the child when the thread that started it ends, so that thread must stay alive.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := start()
		started <- err
		if err == nil {
			cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	if _, err := pidFile.WriteString(strconv.Itoa(cmd.Process.Pid) + "\n"); err != nil {
		return errors.Join(err, cmd.Process.Kill())
	}
	return nil
}

// WaitReady waits until the named nodes, or all, have caught up with the
// ledger. It fails at once if one of them exits.
func (c *Cluster) WaitReady(ctx context.Context, names ...string) error {
	return c.each(ctx, names, func(ctx context.Context, n Node) error {
		for {
			err := n.Ready(ctx)
			if n.Pid() == 0 {
				return fmt.Errorf("%s is not running; %s ends:\n%s", n.Name, n.LogPath(), n.LogTail())
			} else if err == nil {
				return nil
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("%s is not ready (%v); see %s: %w", n.Name, err, n.LogPath(), ctx.Err())
			case <-time.After(5 * pollInterval):
			}
		}
	})
}

var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}

// Ready asks the node whether it is ready, and returns its reason if not.
func (n Node) Ready(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.AdminURL()+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := adminClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return errors.New(string(bytes.TrimSpace(reason)))
	}
	return nil
}

// LogTail returns the last lines of the node's log.
func (n Node) LogTail() string {
	log, _ := os.ReadFile(n.LogPath())
	lines := bytes.SplitAfter(log, []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-20):], nil))
}

// Signal sends a signal to a running node, and to any wrapper around it.
func (c *Cluster) Signal(name string, signal syscall.Signal) error {
	pid := c.Pid(name)
	if pid <= 0 {
		return fmt.Errorf("%s is not running", name)
	}
	return syscall.Kill(-pid, signal)
}

// Kill sends SIGKILL to the named nodes, or to all, and waits until they are gone.
func (c *Cluster) Kill(names ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), killPatience)
	defer cancel()
	return c.each(ctx, names, func(ctx context.Context, n Node) error { return n.end(ctx, syscall.SIGKILL) })
}

// Stop lets the named nodes, or all, drain, and waits until they are gone.
func (c *Cluster) Stop(ctx context.Context, names ...string) error {
	return c.each(ctx, names, func(ctx context.Context, n Node) error {
		return n.end(ctx, syscall.SIGTERM, syscall.SIGCONT)
	})
}

func (n Node) end(ctx context.Context, signals ...syscall.Signal) error {
	pid := n.Pid()
	if pid <= 0 {
		return nil
	}
	for _, signal := range signals {
		syscall.Kill(-pid, signal) // If this fails, the process is already gone or the wait below times out.
	}
	for n.Pid() == pid {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s (pid %d) is still running: %w", n.Name, pid, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return nil
}

// Down stops every node and gives up the cluster's ports. Its folder stays.
func (c *Cluster) Down() error {
	ctx, cancel := context.WithTimeout(context.Background(), downGrace)
	defer cancel()
	if c.Stop(ctx) != nil {
		if err := c.Kill(); err != nil {
			return err
		}
	}
	return ReleasePorts(c.Dir)
}
