package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sealedsum/sealedsum/internal/admin/backup"
	"github.com/sealedsum/sealedsum/internal/admin/dealer"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/clustertest"
	"github.com/sealedsum/sealedsum/internal/admin/devcluster/devrestore"
	"github.com/sealedsum/sealedsum/internal/bank/ckks"
	"github.com/sealedsum/sealedsum/internal/bank/inbox"
	"github.com/sealedsum/sealedsum/internal/shared/identity"
	"github.com/sealedsum/sealedsum/internal/shared/kit"
	"github.com/sealedsum/sealedsum/internal/shared/model"
	"github.com/sealedsum/sealedsum/internal/shared/must"
	"github.com/sealedsum/sealedsum/internal/shared/round"
)

// syscallInfo is the start of Linux's struct ptrace_syscall_info, at the entry of a call.
type syscallInfo struct {
	op     uint8
	_      [23]byte
	number uint64
	args   [6]uint64
}

func (c syscallInfo) hasEnded() bool { return c.op == unix.PTRACE_SYSCALL_INFO_EXIT }

// trace runs a command, and asks mayGoOn before each of its system calls, and after each that has succeeded.
// It reports how the command ended.
func trace(t *testing.T, cmd *exec.Cmd, mayGoOn func(thread int, call syscallInfo) bool) (wasKilled, hasFailed bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	cmd.SysProcAttr = &syscall.SysProcAttr{Ptrace: true, Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Skipf("this machine cannot trace a process: %v", err)
	}
	pid := cmd.Process.Pid
	defer cmd.Process.Release()
	for entered := map[int]syscallInfo{}; ; {
		var status unix.WaitStatus
		thread, err := unix.Wait4(-pid, &status, unix.WALL, nil)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		must.Do(err)
		if !status.Stopped() && thread == pid {
			return wasKilled, !wasKilled && status.ExitStatus() != 0
		}
		// The calls below fail if the thread has ended meanwhile.
		signal := status.StopSignal()
		switch signal {
		case unix.SIGTRAP | 0x80:
			var call syscallInfo
			unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GET_SYSCALL_INFO, uintptr(thread), unsafe.Sizeof(call),
				uintptr(unsafe.Pointer(&call)), 0, 0)
			asks := call.op == unix.PTRACE_SYSCALL_INFO_ENTRY
			if asks {
				entered[thread] = call
			} else if call.hasEnded() { // The result is in the place of the number.
				asks, call.number, call.args = int64(call.number) >= 0, entered[thread].number, entered[thread].args
			}
			if asks && !wasKilled && !mayGoOn(thread, call) {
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
	` allow_exposing_heavy_banks = true, allow_fewer_than_five_nodes = true}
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

// procedure is a command that changes a folder.
type procedure struct {
	// start is the folder before the command. Each attempt has a copy.
	start   string
	command func(dir string) *exec.Cmd
	// wantDone checks that the job is done, and wantUsable, if set, what a kill must leave.
	wantDone, wantUsable func(when, dir string)
}

// stateOf returns the name, size and inode of all that is in a folder. Files are only ever appended to or replaced.
func stateOf(dir string) string {
	var state strings.Builder
	must.Do(filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			fmt.Fprintln(&state, path, info.Size(), info.Sys().(*syscall.Stat_t).Ino)
		}
		return err
	}))
	return state.String()
}

// killsEverywhere makes a step of each change to the disk, which takes several minutes.
// Otherwise a step is a file or folder that gets its name, since no other change is meant to count.
var killsEverywhere = os.Getenv("SEALEDSUM_KILL_EVERYWHERE") != ""

func isStep(thread int, call syscallInfo) bool {
	switch call.number {
	case unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINKAT:
		return true
	case unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, unix.SYS_FTRUNCATE:
		return killsEverywhere
	case unix.SYS_OPENAT:
		return killsEverywhere && call.args[2]&unix.O_CREAT != 0
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		info, err := os.Stat(fmt.Sprintf("/proc/%d/fd/%d", thread, call.args[0]))
		return killsEverywhere && err == nil && info.Mode().IsRegular()
	}
	return false
}

// runTo runs the command in a new copy, and calls atStep just before or just after one of its steps.
func (p procedure) runTo(
	t *testing.T, step int, isAfter bool, atStep func(dir string) (mayGoOn bool),
) (dir string, reached, ok bool) {
	dir = filepath.Join(t.TempDir(), "copy")
	must.Do(exec.Command("cp", "-Rp", p.start, dir).Run())
	wasKilled, hasFailed := trace(t, p.command(dir), func(thread int, call syscallInfo) bool {
		if reached || call.hasEnded() != isAfter || !isStep(thread, call) {
			return true
		}
		step--
		reached = step <= 0
		return !reached || atStep(dir)
	})
	return dir, reached, !wasKilled && !hasFailed
}

// killAt wants the same command to finish the job after a kill. If that came after a step, the job may be done, and
// the command may refuse and change nothing. It returns false if there is no such step.
func (p procedure) killAt(t *testing.T, step int, isAfter bool) bool {
	dir, wasKilled, ok := p.runTo(t, step, isAfter, func(string) bool { return false })
	if !wasKilled && !ok {
		t.Fatal("the command failed by itself")
	} else if !wasKilled {
		return false
	}
	when, before := fmt.Sprintf("after a kill at step %d (once it was made: %t)", step, isAfter), stateOf(dir)
	if p.wantUsable != nil {
		p.wantUsable(when, dir)
	}
	if output, err := p.command(dir).CombinedOutput(); err != nil {
		when += fmt.Sprintf(" and the refusal %q", output)
		if !isAfter || stateOf(dir) != before {
			t.Fatalf("%s, a step is left or the folder has changed", when)
		}
	}
	p.wantDone(when, dir)
	must.Do(os.RemoveAll(dir))
	return true
}

// killAtEachStep kills the command before each step, when a temporary file waits for its name, and after the last.
// It then runs the command twice at once, with the first held at its first step, and then half way.
func (p procedure) killAtEachStep(t *testing.T) {
	steps := 0
	for p.killAt(t, steps+1, killsEverywhere) {
		steps++
	}
	if steps == 0 {
		t.Skip("this machine does not show a process's system calls")
	}
	// A call that fails is a step only beforehand.
	for !killsEverywhere && steps > 0 && !p.killAt(t, steps, true) {
		steps--
	}
	t.Logf("%d steps", steps)
	for _, step := range []int{1, steps / 2} {
		second := make(chan error, 1)
		dir, reached, ok := p.runTo(t, step, true, func(dir string) bool {
			cmd := p.command(dir)
			must.Do(cmd.Start())
			go func() { second <- cmd.Wait() }()
			for len(second) == 0 && !waitsForLock(cmd.Process.Pid) {
				time.Sleep(10 * time.Millisecond)
			}
			return true
		})
		if !reached || <-second != nil && !ok {
			t.Fatalf("of two at once from step %d on, neither succeeded", step)
		}
		p.wantDone(fmt.Sprintf("after two at once from step %d on", step), dir)
	}
}

// waitsForLock reports whether a thread of a process is in flock. It says yes if the system does not tell.
func waitsForLock(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	return len(threads) == 0 || slices.ContainsFunc(threads, func(thread string) bool {
		call, err := os.ReadFile(thread)
		return err != nil || strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_FLOCK, " "))
	})
}

func TestTheAuthoritysCommandsFinishAfterAKillAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, command := range authorityCommands {
		t.Run(command.name, func(t *testing.T) {
			t.Parallel()
			procedure{
				start:   startOf(t, command.name),
				command: func(dir string) *exec.Cmd { return commandIn(t, dir, command.line) },
				wantDone: func(when, dir string) {
					if strings.HasSuffix(command.line, "out.mail") {
						wantDelivered(t, when, dir, command.name == "rotate")
					}
					wantSound(t, when, filepath.Join(dir, "kits"), command.members)
				},
			}.killAtEachStep(t)
		})
	}
}

// wantDelivered has a bank take in the file that the command wrote. After a rotation it must have the ceremony's key.
func wantDelivered(t *testing.T, when, dir string, isRotation bool) {
	k := must.Get(kit.Open(dealer.BankDir(filepath.Join(dir, "kits"), "alder")))
	bundle, err := readBundle(filepath.Join(dir, "out.mail"))
	if err == nil {
		_, err = bundle.OpenAll(k.Credentials, k.Federation.Genesis)
	}
	if err == nil {
		err = inbox.Receive(k, bundle)
	}
	if err != nil {
		t.Fatalf("%s, the file is of no use: %v", when, err)
	}
	keys := must.Get(k.SecretKeys())
	if isRotation && (len(keys) != 2 ||
		!must.Get(ckks.ParseKey(keys[1])).HasSecretOf(must.Get(readKey(filepath.Join(dir, "new.pem"))))) {
		t.Fatalf("%s, the bank has %d keys, of which the second must be the ceremony's", when, len(keys))
	}
}

func TestEncryptingAKitFinishesAfterAKillAtAnyStep(t *testing.T) {
	t.Parallel()
	start := dealer.BankDir(filepath.Join(startOf(t, "encrypt"), "kits"), "alder")
	spare := filepath.Join(kit.StateDir, kit.SpareDir)
	must.Do(os.MkdirAll(filepath.Join(start, spare, kit.KeysDir), 0o700))
	must.Do(os.WriteFile(filepath.Join(start, spare, kit.KeysDir, "2-offered-0.pem"), []byte("a SECRET KEY"), 0o600))
	secrets := map[string][]byte{}
	for _, path := range append(kit.SecretFiles(start), kit.SecretFiles(filepath.Join(start, spare))...) {
		secrets[must.Get(filepath.Rel(start, path))] = must.Get(os.ReadFile(path))
	}
	// A new lock, and each opening of one, takes seconds. So usually the kit has its lock already.
	kitKey := ""
	if !killsEverywhere {
		must.Do(identity.NewLock(start, "sesame", "echo sesame"))
		kitKey = must.Get(identity.KitKey(start))
	}
	wantReadable := func(when, dir string) {
		for name, want := range secrets {
			if got, err := identity.ReadSecret(dir, filepath.Join(dir, name)); !bytes.Equal(got, want) {
				t.Fatalf("%s, %s is lost: %v", when, name, err)
			}
		}
	}
	procedure{
		start: start,
		command: func(dir string) *exec.Cmd {
			cmd := commandIn(t, dir, "kit encrypt --kit . --command")
			cmd.Args, cmd.Env = append(cmd.Args, "echo sesame"), append(cmd.Env, identity.KitKeyVariable+"="+kitKey)
			return cmd
		},
		wantUsable: wantReadable,
		wantDone: func(when, dir string) {
			wantReadable(when, dir)
			if output, _ := exec.Command("grep", "-rlE", "(SECRET|PRIVATE) KEY", dir).Output(); len(output) > 0 {
				t.Fatalf("%s, these are in the clear: %s", when, output)
			}
		},
	}.killAtEachStep(t)
}

// The backup that is killed adds a round of each of two models to an earlier one. The restore reads that backup.
func TestBackupAndRestoreFinishAfterAKillAtAnyStep(t *testing.T) {
	if testing.Short() {
		t.Skip("long: it runs each command twice for each file that it writes")
	}
	t.Parallel()
	spec := clustertest.Small()
	spec.Federation.Model = model.Flat(1000)
	c, start := clustertest.Up(t, spec), must.Get(filepath.EvalSymlinks(t.TempDir()))
	run := func(format string, args ...any) {
		if output, err := commandIn(t, start, fmt.Sprintf(format, args...)).CombinedOutput(); err != nil {
			t.Fatalf("%s: %s", format, output)
		}
	}
	var update bytes.Buffer
	must.Do(model.Encode(&update, spec.Federation.Model, make([]float32, 1000)))
	must.Do(os.WriteFile(filepath.Join(start, "update"), update.Bytes(), 0o600))
	run("model add --kit %s cards update", c.OperatorKit())
	for n := 1; n <= 2; n++ {
		run("backup --kit %s --out backup", c.OperatorKit())
		for _, name := range []string{"default", "cards"} {
			for bank := range 4 {
				run("submit --kit %s --model %s --round %d --no-base --weight 1000 update", c.BankKit(bank), name, n)
			}
			run("fetch --kit %s --model %s --round %d --wait 5m --out average", c.BankKit(0), name, n)
		}
	}
	operator := must.Get(kit.Open(c.OperatorKit()))
	wantRestorable := func(when, dir string, least round.Number) {
		b, err := backup.Open(filepath.Join(dir, "backup"), operator)
		if err == nil {
			err = cmp.Or(b.CheckBackup(), b.CheckModels(operator))
		}
		if err != nil || b.Last < least || len(b.WithSums) != int(b.Last) ||
			must.Get(backup.OpenModel(filepath.Join(dir, "backup"), operator, "cards")).Last < least {
			t.Fatalf("%s, the backup cannot restore round %d: %v", when, least, err)
		}
	}
	procedure{
		start:      start,
		command:    func(dir string) *exec.Cmd { return commandIn(t, dir, "backup --out backup --kit "+c.OperatorKit()) },
		wantUsable: func(when, dir string) { wantRestorable(when, dir, 1) },
		wantDone:   func(when, dir string) { wantRestorable(when, dir, 2) },
	}.killAtEachStep(t)

	run("backup --kit %s --out backup", c.OperatorKit())
	must.Do(c.Kill())
	for _, node := range c.Nodes() {
		must.Do(os.RemoveAll(node.DataDir))
	}
	must.Do(devrestore.Restore(c, filepath.Join(start, "backup"), 100))
	killRestoreAtEachStep(t, c.Nodes()[0].Dir)
}

// killRestoreAtEachStep takes the kit of a node that has been sent a backup. Its next start must finish the restore.
func killRestoreAtEachStep(t *testing.T, kitDir string) {
	// start ends the node before a step of its restore, or once that is done. There is no step 0.
	start := func(dir string, step int) (isDone bool) {
		cmd := commandIn(t, dir, "run --kit .")
		cmd.Path += "d"
		_, hasFailed := trace(t, cmd, func(thread int, call syscallInfo) bool {
			_, err := os.Stat(filepath.Join(dir, "data", kit.IncomingDir, kit.IncomingRestore))
			isDone = err != nil
			if !call.hasEnded() && isStep(thread, call) {
				step--
				return !isDone && step != 0
			}
			return !isDone
		})
		if hasFailed {
			t.Fatal("the node failed by itself")
		}
		return isDone
	}
	copyOfKit := func() string {
		dir := filepath.Join(t.TempDir(), "copy")
		must.Do(exec.Command("cp", "-Rp", kitDir, dir).Run())
		return dir
	}
	whole := copyOfKit()
	start(whole, 0)
	must.Get(os.Stat(filepath.Join(whole, "data", "store", "rounds", "2")))
	for step, isDone := 1, false; !isDone; step++ {
		dir := copyOfKit()
		isDone = start(dir, step)
		if !isDone {
			start(dir, 0)
		}
		// A temporary file that a kill has left does no harm.
		temporary := "*." + strings.Repeat("[A-Z2-7]", 26)
		// What is set aside is never read, and each process has a lock of its own.
		diff := exec.Command("diff", "-r", "-x", temporary, "-x", "before-restore", "-x", "in-use-*", whole, dir)
		if output, err := diff.CombinedOutput(); err != nil {
			t.Fatalf("after a kill at step %d, the node is not as after one restore: %s", step, output)
		}
		must.Do(os.RemoveAll(dir))
	}
}

func TestADealIsOnTheDiskBeforeItSaysSo(t *testing.T) {
	t.Parallel()
	dir := startOf(t, "deal")
	var synced []fs.FileInfo
	_, hasFailed := trace(t, commandIn(t, dir, authorityCommands[0].line), func(thread int, call syscallInfo) bool {
		if call.number == unix.SYS_FSYNC && call.hasEnded() {
			synced = append(synced, must.Get(os.Stat(fmt.Sprintf("/proc/%d/fd/%d", thread, call.args[0]))))
		}
		return true
	})
	if hasFailed {
		t.Fatal("the deal failed")
	} else if synced == nil {
		t.Skip("this machine does not show a process's system calls")
	}
	must.Do(filepath.Walk(filepath.Join(dir, "kits"), func(path string, info fs.FileInfo, err error) error {
		if !slices.ContainsFunc(synced, func(s fs.FileInfo) bool { return os.SameFile(s, info) }) {
			t.Errorf("%s was never synced", path)
		}
		return err
	}))
}
