//go:build unix

package main

// The Python package keeps one resident process for each bank. That runs the bank's ordinary commands, but keeps
// connections and parsed keys from one to the next. journal/resident-client.md has the reasons.
//
// Standard input is a Unix socket. For each command, the caller sends one byte on it, with three sockets attached:
//
//	data    carries plaintext both ways, and is what [servedPath] names
//	answer  brings the arguments, as a JSON list of strings in base64, and takes the command's JSON object
//	log     takes what the command would write to standard error
//
// The caller interrupts a command by shutting the answer's socket down. All three close once the command has ended.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/sealedsum/sealedsum/cmd/internal/decimal"
	"github.com/sealedsum/sealedsum/internal/bank/kept"
	"github.com/sealedsum/sealedsum/internal/shared/clock"
)

const (
	socketsOfACommand = 3
	// windUp is how long interrupted commands may take to clean up once the caller has gone.
	windUp = 5 * time.Second
	// ballastBytes are never touched, and so take no memory, but let as much garbage gather. Little else stays
	// alive between commands, so Go would collect several times in a small round, and empty its pools each time.
	ballastBytes = 24 << 20
)

func newResidentCommands() []*cobra.Command {
	return []*cobra.Command{{
		Use: "resident", Args: cobra.NoArgs, Hidden: true,
		Short: "Run a bank's commands for the program that has started this one",
		RunE: func(cmd *cobra.Command, _ []string) error {
			conn, _ := net.FileConn(os.Stdin)
			control, isUnix := conn.(*net.UnixConn)
			if !isUnix {
				return errors.New("only the Python package can use this command")
			}
			defer runtime.KeepAlive(make([]byte, ballastBytes))
			return new(resident).serve(cmd.Context(), control)
		},
	}}
}

type resident struct {
	kept    kept.Store
	running atomic.Int64
}

func (r *resident) serve(ctx context.Context, control *net.UnixConn) error {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for end := time.Now().Add(windUp); r.running.Load() > 0 && time.Now().Before(end); {
			time.Sleep(time.Millisecond)
		}
	}()
	context.AfterFunc(ctx, func() { control.Close() })
	go func() { // A fork of the caller can keep the socket open after the caller has been killed.
		defer cancel()
		for caller := os.Getppid(); os.Getppid() == caller && clock.Sleep(ctx, time.Second); {
		}
	}()
	for {
		sockets, err := receiveSockets(control)
		if errors.Is(err, io.EOF) || ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		r.running.Add(1)
		go func() {
			r.run(ctx, sockets[0], sockets[1], sockets[2])
			if r.running.Add(-1) == 0 {
				rest()
			}
		}()
	}
}

func receiveSockets(control *net.UnixConn) (sockets []*os.File, err error) {
	attached := make([]byte, syscall.CmsgSpace(4*socketsOfACommand))
	_, size, _, _, err := control.ReadMsgUnix(make([]byte, 1), attached)
	if err != nil {
		return nil, err
	}
	var fds []int
	if messages, _ := syscall.ParseSocketControlMessage(attached[:size]); len(messages) == 1 {
		fds, _ = syscall.ParseUnixRights(&messages[0])
	}
	if len(fds) != socketsOfACommand {
		return nil, fmt.Errorf("a command came with %d sockets; this process may have too many open files", len(fds))
	}
	for _, fd := range fds {
		// Only then does a deadline end a read or a write.
		err = errors.Join(err, syscall.SetNonblock(fd, true))
		sockets = append(sockets, os.NewFile(uintptr(fd), servedPath))
	}
	return sockets, err
}

func (r *resident) run(ctx context.Context, data, answer, log *os.File) {
	defer answer.Close()
	defer log.Close()
	defer data.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() {
		for _, socket := range []*os.File{data, answer, log} {
			_ = socket.SetDeadline(time.Now()) // It fails only if the command has ended.
		}
	})
	var words [][]byte
	if json.NewDecoder(answer).Decode(&words) != nil {
		return // The caller was interrupted.
	}
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, answer)
	}()
	args := []string{}
	for _, word := range words {
		args = append(args, string(word))
	}
	var result bytes.Buffer
	root := newBareRoot()
	root.AddCommand(newBankCommands()...)
	root.SetIn(data)
	root.SetOut(&result)
	root.SetErr(log)
	ctx, giveBack := r.kept.Begin(withCaller(ctx, data))
	execute(ctx, decimal.Flags(root), args, &result)
	giveBack() // The caller's next command is to find these connections.
	_, _ = result.WriteTo(answer)
}

// rest gives back the memory of a large transfer, which the caller now needs for its training.
func rest() {
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	if metrics.Read(memory); memory[0].Value.Uint64()-memory[1].Value.Uint64() > 2*garbageBytes+ballastBytes {
		unlimitGarbage()
		debug.FreeOSMemory()
		debug.FreeOSMemory() // Pools keep their buffers through one collection.
	}
}
