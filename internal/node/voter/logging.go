package voter

import (
	"bytes"
	"fmt"
	"log/slog"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/sealedsum/sealedsum/internal/shared/timing"
)

// etcdLogger passes on etcd's warnings and errors, each message at most once a
// minute. Where etcd would end the process it calls fail instead.
func etcdLogger(log *slog.Logger, fail func(error)) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{
		MessageKey: "msg", EncodeDuration: zapcore.StringDurationEncoder,
	})
	core := zapcore.NewCore(encoder, zapcore.AddSync(logWriter{log.With("part", "etcd")}), zapcore.WarnLevel)
	return zap.New(zapcore.NewSamplerWithOptions(core, timing.Idle, 1, 0),
		zap.WithFatalHook(haltHook(fail)), zap.WithPanicHook(haltHook(fail)))
}

type logWriter struct{ *slog.Logger }

func (w logWriter) Write(line []byte) (int, error) {
	message, detail, _ := bytes.Cut(bytes.TrimSpace(line), []byte("\t"))
	w.Warn(string(message), "detail", string(detail))
	return len(line), nil
}

// haltHook never returns, because etcd must not go on past, say, a failed fsync.
type haltHook func(error)

func (fail haltHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	detail := zapcore.NewMapObjectEncoder()
	for _, f := range fields {
		f.AddTo(detail)
	}
	fail(fmt.Errorf("the ledger's member cannot go on, restart the node: %s %v", entry.Message, detail.Fields))
	select {}
}
