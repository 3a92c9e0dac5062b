//go:build !linux

package main

import (
	"context"
	"os/exec"
	"runtime"
)

// Only Linux keeps a job to its cores and gives it a network. Elsewhere the queue still counts the cores.

func allowedCores() []int { return make([]int, runtime.NumCPU()) }

func mayHaveOwnNetwork() bool { return false }

func memoryFolder() string { return "" }

func confined(ctx context.Context, command []string, _ []int, _ bool) *exec.Cmd {
	return exec.CommandContext(ctx, command[0], command[1:]...)
}

func runConfined([]string) int { return 2 }
