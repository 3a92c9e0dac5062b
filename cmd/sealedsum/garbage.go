package main

import (
	"os"
	"runtime/debug"

	"github.com/sealedsum/sealedsum/client"
	"github.com/sealedsum/sealedsum/internal/bank/scratch"
)

// garbageBytes is about how much memory a transfer may waste. Go would let garbage grow as large as
// the model. With a smaller model than this, collecting more often costs more than it saves.
const garbageBytes = 48 << 20

// modelBytes is how much of a model that passes through the command is in memory.
func modelBytes(bank *client.Bank) int64 {
	if bank.Parameters() > scratch.InMemory && !bank.Summed() {
		return 0
	}
	return 4 * int64(bank.Parameters())
}

// limitGarbage has Go collect early if the model is large. That is cheap, since a model has no pointers.
func limitGarbage(bank *client.Bank) {
	if modelBytes(bank) > garbageBytes && os.Getenv("GOGC") == "" {
		debug.SetGCPercent(int(max(100*garbageBytes/modelBytes(bank), 5)))
	}
}

// unlimitGarbage undoes that.
func unlimitGarbage() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(100)
	}
}

// dropGarbage gives the ciphertext's memory back before whoever reads the model needs room for it.
func dropGarbage(bank *client.Bank) {
	if modelBytes(bank) > garbageBytes {
		debug.FreeOSMemory()
	}
}
