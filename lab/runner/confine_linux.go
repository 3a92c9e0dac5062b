package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// allowedCores returns the cores that taskset, or the container, has left to this process.
func allowedCores() (cores []int) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		panic(err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// mayHaveOwnNetwork reports whether this user may make network namespaces, as root usually may.
// Without them, clusters keep apart by booking their ports.
func mayHaveOwnNetwork() bool {
	return confined(context.Background(), []string{"true"}, allowedCores(), true).Run() == nil
}

// memoryFolder returns a folder in memory that has room for the files of all the jobs, or "" if there is none.
// Dozens of clusters that sync and delete files on one disk stall each other for minutes.
func memoryFolder() string {
	const folder, bytesPerCore, leastBytes = "/dev/shm", 1 << 30, 8 << 30
	var space unix.Statfs_t
	if os.Getenv("TMPDIR") != "" || unix.Statfs(folder, &space) != nil || space.Flags&unix.ST_NOEXEC != 0 ||
		int64(space.Bavail)*int64(space.Bsize) < max(int64(runtime.NumCPU())*bytesPerCore, leastBytes) {
		return ""
	}
	return folder
}

// confined returns a command that runs another under [runConfined].
func confined(ctx context.Context, command []string, cores []int, ownNetwork bool) *exec.Cmd {
	settings := []string{confinedArgument, strings.Trim(fmt.Sprint(cores), "[]"), strconv.FormatBool(ownNetwork)}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", slices.Concat(settings, command)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if ownNetwork {
		cmd.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
	}
	return cmd
}

// runConfined runs a job's command on its cores, and returns the status to exit with. It adopts the processes
// that leave their parents, such as the nodes of `dev up`. So their processor time counts, and none outlives the job.
func runConfined(arguments []string) int {
	cores, ownNetwork, command := arguments[0], arguments[1] == "true", arguments[2:]
	var set unix.CPUSet
	for core := range strings.FieldsSeq(cores) {
		number, _ := strconv.Atoi(core) // confined wrote it
		set.Set(number)
	}
	stopped := make(chan os.Signal, 1)
	signal.Notify(stopped, os.Interrupt, syscall.SIGTERM)
	runtime.LockOSThread() // the command inherits this thread's cores
	err := errors.Join(unix.SchedSetaffinity(0, &set), unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	if ownNetwork {
		err = errors.Join(err, raiseLoopback())
	}
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		fmt.Println(err)
		return 1
	}
	go func() {
		<-stopped
		_ = cmd.Process.Kill() // it may have ended
	}()
	status := awaitAmongOrphans(cmd.Process.Pid)
	killChildren()
	if status.Signaled() {
		fmt.Println("signal:", status.Signal())
	}
	return status.ExitStatus()
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

// awaitAmongOrphans waits for one child, and meanwhile reaps the others as they end.
func awaitAmongOrphans(pid int) (status unix.WaitStatus) {
	for {
		if ended, _ := unix.Wait4(-1, &status, 0, nil); ended == pid {
			return status
		}
	}
}

// killChildren kills this process's children, and then those that it inherits from them, until it has none.
func killChildren() {
	for {
		ended, err := unix.Wait4(-1, nil, unix.WNOHANG, nil)
		if errors.Is(err, unix.ECHILD) {
			return
		}
		if ended > 0 {
			continue
		}
		all, _ := procfs.AllProcs()
		for _, process := range all {
			if stat, err := process.Stat(); err == nil && stat.PPID == os.Getpid() {
				_ = unix.Kill(process.PID, unix.SIGKILL) // until it is reaped, its id cannot be another's
			}
		}
	}
}
