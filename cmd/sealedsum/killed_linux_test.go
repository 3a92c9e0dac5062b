package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/must"
)

// syscallInfo is the start of Linux's struct ptrace_syscall_info, at the entry of a call.
type syscallInfo struct {
	op     uint8
	_      [23]byte
	number uint64
	args   [6]uint64
}

// trace runs a command, and asks mayGoOn before each of its system calls. It reports whether it killed the command.
func trace(t *testing.T, cmd *exec.Cmd, mayGoOn func(thread int, call syscallInfo) bool) (wasKilled bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd.SysProcAttr = &syscall.SysProcAttr{Ptrace: true, Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Skipf("this machine cannot trace a process: %v", err)
	}
	pid := cmd.Process.Pid
	defer cmd.Process.Release()
	for {
		var status unix.WaitStatus
		thread, err := unix.Wait4(-pid, &status, unix.WALL, nil)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		must.Do(err)
		if !status.Stopped() && thread == pid {
			if !wasKilled && status.ExitStatus() != 0 {
				t.Fatalf("%s failed by itself", cmd)
			}
			return wasKilled
		}
		// The calls below fail if the thread has ended meanwhile.
		signal := status.StopSignal()
		switch signal {
		case unix.SIGTRAP | 0x80:
			var call syscallInfo
			unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(thread), unsafe.Sizeof(call),
				uintptr(unsafe.Pointer(&call)), 0, 0)
			if call.op == unix.PTRACE_SYSCALL_INFO_ENTRY && !wasKilled && !mayGoOn(thread, call) {
				wasKilled = true
				must.Do(unix.Kill(pid, unix.SIGKILL))
			}
			signal = 0
		case unix.SIGTRAP, unix.SIGSTOP: // a new program or a new thread
			_ = unix.PtraceSetOptions(thread, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_TRACECLONE|unix.PTRACE_O_EXITKILL)
			signal = 0
		}
		_ = unix.PtraceSyscall(thread, int(signal))
	}
}

const killedCluster = `
federation = {name = "test", profile = "compact", parameters = 1000, bound = 8.0, quorum = 3, deadline = "1h",` +
	` allow_exposing_heavy_banks = true}
node = [{name = "n1", host = "n1.test"}, {name = "n2", host = "n2.test"}, {name = "n3", host = "n3.test"}%s]
bank = [{name = "alder", cap = 10}, {name = "birch", cap = 10}, {name = "cedar", cap = 10}%s]
`

// authorityCommands can each be run in the folder that startOf makes. members is how many there are afterwards.
var authorityCommands = []struct {
	name, line string
	members    int
}{
	{"deal", "deal first.toml --out kits --make-keys", 7},
	{"add", "deal grown.toml --out kits --make-keys --add damson --add n4", 9},
	{"refound", "deal first.toml --out kits --make-keys --refound", 7},
	{"rotate", "key rotate --authority kits/authority --key new.pem --out out.mail", 7},
	{"renew", "cert renew --authority kits/authority --out out.mail", 7},
}

func startOf(t *testing.T, name string) (dir string) {
	dir = must.Get(filepath.EvalSymlinks(t.TempDir()))
	must.Do(os.WriteFile(filepath.Join(dir, "first.toml"), fmt.Appendf(nil, killedCluster, "", ""), 0o600))
	must.Do(os.WriteFile(filepath.Join(dir, "grown.toml"),
		fmt.Appendf(nil, killedCluster, `, {name = "n4", host = "n4.test"}`, `, {name = "damson", cap = 10}`), 0o600))
	if name != "deal" {
		must.Do(commandIn(t, dir, authorityCommands[0].line).Run())
		must.Do(commandIn(t, dir, "key new --like kits/authority --out new.pem").Run())
	}
	if name == "refound" {
		must.Do(os.RemoveAll(filepath.Join(dir, "kits", "nodes")))
	}
	return dir
}

// wantSound has the authority write to everybody, and every kit take its letter.
func wantSound(t *testing.T, when, out string, members int) {
	file := filepath.Join(out, "renewal")
	cover, err := must.Get(dealer.Open(dealer.AuthorityDir(out))).Renew(file, time.Now().Add(time.Hour))
	if err != nil || len(cover.To) != members {
		t.Fatalf("%s, the renewal is %v: %v", when, cover, err)
	}
	bundle := must.Get(readBundle(file))
	for _, to := range cover.To {
		k, err := kit.Open(dealer.Applicant{Role: to.Role, Name: to.Name}.KitDir(out))
		if err == nil {
			err = inbox.Receive(k, bundle)
		}
		if err != nil {
			t.Fatalf("%s, %s has no kit that works: %v", when, to, err)
		}
		if members == 9 && len(k.Federation.Nodes) != 4 {
			t.Fatalf("%s, %s does not know the new node", when, to)
		}
	}
}

// A kill can be told from the one before it only if a file has been given its name in between.
func TestTheAuthoritysCommandsFinishAfterAKillAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, command := range authorityCommands {
		t.Run(command.name, func(t *testing.T) {
			t.Parallel()
			start := startOf(t, command.name)
			for step := 1; ; step++ {
				dir, left := filepath.Join(t.TempDir(), "copy"), step
				must.Do(exec.Command("cp", "-Rp", start, dir).Run())
				wasKilled := trace(t, commandIn(t, dir, command.line), func(_ int, call syscallInfo) bool {
					if call.number == unix.SYS_RENAMEAT || call.number == unix.SYS_LINKAT {
						left--
					}
					return left > 0
				})
				if !wasKilled && step < 3 {
					t.Skip("this machine does not show a process's system calls")
				} else if !wasKilled {
					return
				}
				when := fmt.Sprintf("after a kill at step %d", step)
				if output, err := commandIn(t, dir, command.line).CombinedOutput(); err != nil {
					t.Fatalf("%s, the same command fails: %s", when, output)
				}
				wantSound(t, when, filepath.Join(dir, "kits"), command.members)
			}
		})
	}
}

func TestADealIsOnTheDiskBeforeItSaysSo(t *testing.T) {
	t.Parallel()
	dir := startOf(t, "deal")
	var synced []fs.FileInfo
	trace(t, commandIn(t, dir, authorityCommands[0].line), func(thread int, call syscallInfo) bool {
		if call.number == unix.SYS_FSYNC {
			synced = append(synced, must.Get(os.Stat(fmt.Sprintf("/proc/%d/fd/%d", thread, call.args[0]))))
		}
		return true
	})
	if synced == nil {
		t.Skip("this machine does not show a process's system calls")
	}
	must.Do(filepath.Walk(filepath.Join(dir, "kits"), func(path string, info fs.FileInfo, err error) error {
		if !slices.ContainsFunc(synced, func(s fs.FileInfo) bool { return os.SameFile(s, info) }) {
			t.Errorf("%s was never synced", path)
		}
		return err
	}))
}
