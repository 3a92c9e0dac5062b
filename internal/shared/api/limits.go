package api

import "time"

// A node may lie, so every answer has a limit on its size and on its time.
const (
	maxProblemBytes = 1 << 20
	// maxAcksBytes is small because a bank keeps the answer to every piece until it has its receipt.
	maxAcksBytes = 4 << 10
	// maxAnswerBytes is for JSON, which may take forty times its size once it is decoded.
	maxAnswerBytes = 4 << 20
	// MaxFileBytes is for one shard of a piece, a sum or an aggregate.
	MaxFileBytes = 128 << 20
	// maxMessageBytes is for other files, and for the few answers in JSON that grow with the federation.
	maxMessageBytes = 64 << 20
	// MaxNodes is the longest list of nodes that a caller believes.
	MaxNodes = 4096
)

// answerTime is how long an answer may take once it has begun. It leaves room for the slowest link
// that could serve a bank, and keeps a node from holding a caller for ever with a byte now and then.
func answerTime(bytes int64) time.Duration {
	const leastBytesPerSecond = 2 << 10
	return time.Minute + time.Duration(min(max(bytes, 0), maxMessageBytes)/leastBytesPerSecond)*time.Second
}
